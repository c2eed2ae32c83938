# CI on 8 cores

**Problem.** The tests were written for 32 cores. On 8, with other work beside it, `.ci/run` took about 165 minutes against a limit of 90. It used at least 540 minutes of CPU, so no order of the tests could have fitted.

**Decision.** Random runs and searches move to `make test-large`, which runs on 32 cores before a change lands. All else stays. The tests on real processes run alone, and the others side by side. No test was deleted, and no limit, seed, load or assertion changed.

| Target | Tier | What it has |
|---|---|---|
| `make test` | `quick` | What `tests/quick.txt` lists, with the first ten seeds |
| `make test-all` | `real`, `simulated` | The other tests on real processes, every scripted case, and each planted bug that a scripted case finds |
| `make test-trainers` | `trainers` | The real trainers |
| `make test-large` | `large` | The history checker's 5 random runs and 12 searches, 350 more seeds, and the 43 searches of seeds for planted bugs |

Each test gets exactly one tier, and the Makefile selects only by tier. `tests/integration/test_targets.py` asks make for the commands of `.ci/run` and `test-large`, and demands that each test is in exactly one of them.

## What was tried

| Option | Result |
|---|---|
| One test on real processes for every two cores, as before | They mostly wait, so they now run one for each core. |
| The trainers and the simulator beside them | `.ci/run` took 42 minutes and kept all cores busy, but the load passed 120 and the memory 38 GiB. A benchmark's server then took more than 3 s to start, which failed its test. The benchmark now waits, and the two groups run in turn. That should take about 55 minutes, which is an estimate. |
| Every test's temporary folder kept whole, as before | The disk filled. Each member of etcd reserves 128 MB for its log, and one run left 34 GB. A test that passes now frees those logs. pytest's own policy would give the next test the same path, by which stores are known. |
| The simulator at idle priority, as before | **It failed.** The other tests left no core idle. In 20 minutes it ended 100 of 2,300 cases, and one that takes seconds ran into the limit of 600 s. It now has the usual priority in CI. In `test-large` there are idle cores, so there it keeps the low one. |
| Quicker starts of the servers | A node's start takes 0.6 s of CPU, and a test's store has eight. NumPy has a quarter of that and nothing else over a ninth, so there was no cheap gain. Forking the servers from one process would test something that users do not run. |
| All installs beside the tests | Each editable install rewrites the compiled library in `src/`, which a starting process may be loading. So only the other packages are fetched beside `make test`, and the four installs of Shardline run alone. |
| `pip install --target` and `PYTHONPATH` for the large tests | **It failed,** since the tests set `PYTHONPATH` for the programs that they start. They have an environment of their own, which finds `src/` by a relative path. Packed, it has 70 MB. |
| A list of the large tests, or a decorator on each | One list, beside the one of the quick tests. |

## What the busy machine showed

Three tests failed only under load. Two were [bugs](bugs/pairs-double-the-window.md) of [the product](bugs/a-search-still-let-other-threads-run.md), and one [compared stale counts](replaced-tests/counters-of-a-read-aside.md).

## What it costs

CI alone no longer sweeps seeds or runs the history checker on a real store. A change that passes it can still fail `test-large`, as [two did at once](checks/faults-on-0.3.0.md).
