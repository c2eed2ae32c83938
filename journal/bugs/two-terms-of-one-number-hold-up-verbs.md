# Open: `recover` and `status` wait in vain beside nodes with another term of the same number

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Testers reported that `recover` timed out beside three hung disks of six, and that `status` once waited 120 s on a coordinator with a copy's catalog whose term had the real term's number.
A developer of the leader found the cases below in the simulator, which have those symptoms and may not be theirs. Hung disks alone did not hold up `recover`, with a catalog that was intact, rolled back or lost.

**`recover` beside hung disks.** Three of six nodes know a term that committed nothing, and the catalog and the other three know another of the same number. `recover` ends such a tie by having the first three drop their term.
Their disks hang, so it waits 3 s for each, which is longer than the command waits for an answer by default, and the next leader finds the tie again. A fix would have to let half of the witnesses outvote the others, and was not tried, since that vote is what keeps a clone out.

**`status` beside refused nodes.** Two of six nodes have a commit of the other term. They are outvoted, and the leader waits for them, as it must. `status` takes that for a store that may be starting, and names them only when its timeout is over. No fix was tried.

**Tests.** `tests/simulation/cases/test_terms_of_one_number.py` has both expected failures.
