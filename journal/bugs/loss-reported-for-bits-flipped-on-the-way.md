# A restore reported a loss for bits that were flipped on their way

**How it showed.** The simulator excused a `DataLossError` whenever the network had flipped any bit during the restore, and the review of 9c4015d noted that no promise allows that.
The reader who narrowed the excuses then let the nodes' links damage every reply for 8 s. The restore raised `DataLossError` after 2 s, although every fragment was intact on its disk.

**The cause.** The reader took a fragment that arrived damaged for one that was damaged on its disk. Five tries hid that while the damage was rare, but a large restore has many fetches, and one that fails five times is enough.

**The fix.** Before it reports a loss, the reader asks the nodes of the damaged fragments to check their files. If one is intact, or its node cannot say, the error is `UnavailableError`, so the restore tries again until its `timeout`.
Repair and the leader's reads of a manifest use the same reader. The simulator's excuse is gone.

**The test** is `test_fragments_that_are_damaged_only_on_their_way_are_not_lost` in `tests/simulation/cases/test_seemingly_lost.py`.

**What it costs.** A read that fails for real rot makes one more request to each node that has a damaged fragment. A restore over links that damage everything now raises at its `timeout`, and not after 2 s.
