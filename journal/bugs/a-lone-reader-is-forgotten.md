# A reader on full storage was forgotten after its agent's death

The history checker found this, once, in a folder.

**How it showed.** Two ranks joined while the disk was full, and so as a launch each. Their agent was killed a second later. One rank's next restore raised `LaunchError`, saying that the store had forgotten its launch.

**Cause.** A new private coordinator let a reader begin again only if the run had issued its epoch, which was to rule out a deleted run. But the second launch of a private coordinator gets an epoch that the stored record has never reached. So it was refused unless the first had called the same new coordinator before it. The first guess, that a new leader had dropped the launch, was wrong.

**Fix.** A reader says which checkpoint it was last given. Serials begin at a random origin, so that names its run. Any coordinator of that run lets a reader of one rank begin again.

**Found beside it,** by reading. A lone rank could join a job's leader if room came free between its two tries to join. With `"held"` it could then read a snapshot, which the ranks took for no checkpoint as they agreed. Such ranks now always stay private. And a lone rank that had to ask again for rank 0's step still said `"held"`, which was refused.

**Test.** `test_readers_that_shared_a_private_coordinator_all_outlast_their_agent` in `tests/simulation/cases/test_readers_apart.py`.

**Cost.** None that is known.
