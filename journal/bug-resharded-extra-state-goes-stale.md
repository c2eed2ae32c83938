# After a job grew, each rank got the others' extra state

A tester of the clients found this. Commit 9c4015d did not have it. **A part of it is open.**

**How it showed.** One rank saved a counter for each expert. Two ranks resumed with one key each, and both got both. Later saves warned that the copies differ, and kept rank 0's stale one.

**Cause.** Extra state comes back whole, since it may have grown. To one rank, a dict that is now divided looks just like one that has grown.

**Fix.** After a change of the world size, the ranks tell each other which of the saved leaves each has, through the process group's key-value store. A collective was built first, but it had no bound, and could cross the trainer's own. If their parts make up the whole, each gets only its own.

**Still open.** Without a process group of the Checkpointer's size, each rank gets all. So it does if no rank has one of the saved keys, which would otherwise be lost. Save such values as `Keyed`.

**Tests.** All but the first two in `tests/integration/torch/test_extra_state_of_ranks.py`. The last is expected to fail.

**Cost.** In such a restore, a rank whose extra state lacks some saved keys waits for all the others to get as far. After a minute, or `timeout` if that is less, it warns and takes all the keys. If the process that serves that store is paused, PyTorch's own timeout holds. A few small keys stay in the store. The restore calls `state_dict` twice if something is divided.
