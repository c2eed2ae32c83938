# An agent that cannot use the parts locks them

An independent tester found it on real processes.

**How it shows.** A job is killed beside an evaluator with a read-only mount, or beside unrelated jobs in other container networks, on the same local disks. Its restart waits a minute and loses the held step.

**Cause.** The first agent on a disk claimed any run's parts, kept them, and took the lead of that run.

**Fix.** A job's agent takes from a shared disk only the parts of runs that its own workers may write, and those of void launches.

**Cost.** See [the rules](../only-on-proof.md#what-it-costs).

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
