# An aftermath began before every domain had a voter

In seed 60000639 the storm left node0 of three draining, and so without a seat. The simulator undid the drain, and 60 ms later replaced node2's machine.
The voters were then still node1 and node2, and one of them was empty. [The limits](../../docs/limits.md#voters) say that such a store needs an operator, so it was right to wait.

Every aftermath is meant to leave a majority of the voters, but nothing made sure that all domains had one. The same could happen while a seat moved within a domain, or while a voter caught up.

| Before | Now |
|---|---|
| The aftermath began once the store served, and had its redundancy and no garbage. | `status` must also show a voter that is up in every domain, within the 45 s of any other call. |

This adds a check, and removes none. `cases/test_settling.py` tells the story, and fails without the wait.

**Second reading.** A reader who did not write the change accepts it. The aftermath assumed a voter in every domain, which the limits promise only for a store that has settled. No bound is wider, and a domain that never gets its voter is now a violation.
No lasting fault strikes while a seat moves any more. The storm's faults still do, and the store must get over those.
