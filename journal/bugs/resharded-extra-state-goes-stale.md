# After a job grew, each rank got the others' extra state

> **Replaced in part.** Ranks no longer compare what they hold of divided extra state, since [the stored tree](../the-stored-tree.md) says who saved what.

A tester of the clients found this. Commit 9c4015d did not have it. **A part of it is open.**

**How it showed.** One rank saved a counter for each expert. Two ranks resumed with one key each, and both got both. Later saves warned that the copies differ, and kept rank 0's stale one.

**Cause.** Extra state comes back whole, since it may have grown. To one rank, a dict that is now divided looks just like one that has grown.

**Fix.** After a change of the world size, the ranks tell each other which of the saved leaves each has, through the process group's key-value store. A collective was built first, but it had no bound, and could cross the trainer's own. If their parts make up the whole, each gets only its own.
A tester found that a first version refused own values that had grown, and missed the division with `missing="skip"` or in a second `fill`. A rank now reads the whole, and drops the others' keys.

**Still open.** Without a process group of the Checkpointer's size, each rank gets all. So it does if no rank has one of the saved keys, which would otherwise be lost, and so does a rank that holds no key. The ranks do not compare on an unchanged world size, where every ordinary restart or rollback could then wait. Save such values as `Keyed`.

**Tests.** `test_more_ranks_divide_the_keys_that_one_has_saved` and the four after it, in `tests/integration/torch/test_extra_state_of_ranks.py`. The last two of those are expected to fail.

**Cost.** In such a restore, a rank whose extra state lacks some saved keys waits for all the others to get as far. After a minute, or `timeout` if that is less, it goes by the parts that it has heard of. [Other rules have been tried](divided-extra-state-waits-for-a-silent-rank.md). If the process that serves that store is paused, PyTorch's own timeout holds. A few small keys stay in the store. A dict that every rank begins with a key of its own, and later fills with the others', is taken for divided, as under DCP.
