# Three sizes of test run

> **Replaced in part.** [CI on 8 cores](ci-on-8-cores.md) has a fourth size, and runs more tests at once.

**Problem.** `make test` is the second thing that a newcomer runs, and it ran everything. That was 122 CPU minutes. Our last such run
took 21 min 44 s with 10 processes on 32 busy cores, and its tests' times added up to 149 minutes.

| Target | What it runs | Tests | Time on 4 cores | CPU time |
|---|---|--:|--:|--:|
| `make test-unit` | `tests/unit` and `tests/contract` | 159 | 20 s | 50 s |
| `make test` | the linters, the types, and what `tests/quick.txt` lists | 223 | 4 min 43 s | 6 min 56 s |
| `make test-all` | `make test`, and then every other test | 1,816 | not measured | |

Each time is from one run (an earlier `make test`, with one test fewer, took 4 min 31 s), with the machine's load average between 20 and 50. `.venv` was ready, but mypy's cache was empty.
The CPU time leaves out agents that had detached. No test was dropped or changed. `test_node_registry.py` moved to `integration/nodes`, because
an audit hook showed that it listens on sockets. The hook saw no other unit test bind, connect or start a process.

## Choosing the quick tests

We considered a decorator on each test, and chose one list, from which `conftest.py` sets the marker `quick`. The list has a heading for
each promise, so a reader can see on one page that none lacks a test. A new test of the integration or the simulation is only in `make test-all`
until somebody lists it. A list can go stale, so a unit test fails when a listed file or function is gone. It does not check the name of a case in brackets.

`make test` uses less than half of its 10 minutes, which leaves room for a slower laptop and for the first installation. It includes ten seeds
of the simulator, but no run of the history checker, since the shortest of those takes 200 s.

## Spreading the rest

We replayed the times of that last run through a model of two of xdist's schedulers, for the tests that are not quick.
These figures are computed and not measured. They assume that a test takes no longer beside more neighbours, and they count 175 tests
that had no recorded time as free.

| Processes | Order | One test at a time (`--dist load --maxschedchunk 1`) | `--dist worksteal` | Even shares |
|--:|---|--:|--:|--:|
| 10 | by file | 871 s | 859 s | 841 s |
| 10 | slowest first | 848 s | 869 s | 841 s |
| 16 | by file | 674 s | 669 s | 526 s |
| 16 | slowest first | **543 s** | 697 s | 526 s |

We had meant to use `worksteal` with the slowest first. But it begins by giving each process one run of neighbouring tests, so one process gets all
of the slow ones. We hand tests out one at a time instead. We had also expected the order to matter most, but with 10 processes it hardly does.
The limit was the number of processes, since a test uses about one core and was given three. It now gets two, as it already did on a machine with 4 cores.
