# After a job grew, each rank got the others' extra state

A tester of the clients found this. Commit 9c4015d did not have it. **A part of it is open.**

**How it showed.** One rank saved a counter for each expert. Two ranks resumed with one key each, and both got both. Later saves warned that the copies differ, and kept rank 0's stale one.

**Cause.** Extra state comes back whole, since it may have grown. To one rank, a dict that is now divided looks just like one that has grown.

**Fix.** After a change of the world size, the ranks gather which of the saved leaves each has. If their parts make up the whole, each gets only its own.

**Still open.** A Checkpointer that is read-only, or is given its launch, rank or world size, may have no process group or run on another thread. It makes no collective, and gives each rank all. So does any, if no rank has one of the saved keys, which would otherwise be lost. Save such values as `Keyed`.

**Tests.** The last two in `tests/integration/torch/test_extra_state_of_ranks.py`. The last is expected to fail.

**Cost.** Such a restore makes one `all_gather_object`, so if it raises earlier on one rank, the others wait until that rank exits or the group's timeout ends. It calls `state_dict` twice if something is divided.
