# A drain waited ten minutes for a dead job's save

**How it showed.** A tester of [an earlier fix](drain-lets-go-under-a-save.md) killed a job and its agents in mid-upload, and drained a node. The drain took 599 s.

**Cause.** A drain waited for every open save that may use the node, and a save waits for a silent host until its deadline.

**Fix.** The leader notes the open saves that have lacked a host for a minute (`NodeRegistry.stalled_saves`). Drains do not wait for those, and they do not make the store count as busy for repair and the collector.

**Test.** `test_a_drain_waits_only_a_minute_for_the_save_of_a_dead_job` in `tests/simulation/cases/test_drain.py`.

**Cost.** If the host returns after all, its save has lost what the drained node had taken. The commit checks the redundancy as ever, so that save may fail, and cannot commit with too little.
