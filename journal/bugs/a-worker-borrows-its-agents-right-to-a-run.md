# A worker that could not write a run committed to it through a running agent

**Who found it.** An independent tester, on real processes, 2 of 2 times.

**How it showed.** A job ran in a folder. Another process could write the store's top, but only read the run's folder. On the job's host it opened the run and committed, or kept a step as a reader. On another host it was refused.
It needed the same uid, host and `/dev/shm`.

**Cause.** The token that leads a worker to its agent depends only on the store's top. The proof of write access is the agent's.

**Fix.** As it opens a run, a worker asks the kernel whether it could write that proof itself. If not, it is refused unless it is read-only, and then its `keep` is. Putting the run's rights into the token would have cut such readers off from a service agent.

**Cost.** Two or three system calls as a Checkpointer opens. A reader that is given write access later must be opened again before it can `keep`.

**What is left.**
- Like the check of the store's top, this one is the worker's own. A program of the same user that reads the key in `/dev/shm` and speaks to the agent itself still has the agent's rights. So has one with `SHARDLINE_AGENT_TOKEN`, by design.
- An archive's folder had the same bug. There a thread asks, and a mount that hangs for 15 s counts as an archive that is down, since that must not keep a job from restarting. The job then goes on unchecked.

**Tests.** `tests/integration/hosted/test_unequal_rights.py` has the worker, the reader and the archive.
