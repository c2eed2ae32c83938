# A spill disk that hangs stops all snapshots

An independent tester found it on real processes.

**How it shows.** A spill disk that the job does not use hangs for 20 s. No snapshot is held in that time.

**Cause.** The agent listed that folder on its event loop, each second.

**Fix.** The folder is searched on a thread, as the local one is. A census waits for that search for at most a second, and a host whose disk hangs is not called empty.

**Cost.** An agent's start and each answer to a census wait for one search.

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
