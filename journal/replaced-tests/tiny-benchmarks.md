# Four tests of benchmarks became cases of one

`test_scale_benchmark.py` and `test_planning_benchmarks.py` are now among [the tiny runs](../checks/benchmarks-in-ci.md). All four must still exit with 0.

| Benchmark | Before | Now |
|---|---|---|
| `scale` | Five labels were in the output. | The options are the same. Each of its eleven goals must have a number, and those include the five rows. |
| `headroom` | One field's name was in the output. | A number must follow it. |
| `owners` | There was a line for 8 hosts, and one for 16. | There is a line for each of the goal's three counts, and a ratio. |
| `trees` | Two lines were "for the trees". | The same. |

The first two had 300 s, and now have the 600 s of every test.

**Second reader: accepted,** by reading. Each case asks for at least what its old test did, and the time limit was no part of what they checked.
