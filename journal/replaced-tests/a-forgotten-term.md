# When the simulator's operator must force a recovery

Seed 55000152 failed on 0886a90e, since the store did not serve once all had healed. Two of its three voters had held the last term. One of them got an old disk, and the other an empty one.

**The store was right to wait.** No disk could confirm the catalog's last leader, and a clone's catalog looks just the same. Two voters of three had lost what they knew, and the fault model promises no progress without a majority. No answer was wrong.
Only its message misled: it asked for two voters of three, and named one as lacking. It now says that the others do not know the last leader, and names `recover --force`.

| Before | Now |
|---|---|
| The operator had to force a recovery if too few voters had any records. An old disk counted as a vote. | Also if no voter's disk has the last term that served, and too few have records for a plain `recover`. |

The check reads the disks, and not the leader's verdict. The store must still serve afterwards, with no wrong answer. No limit, timing or seed has changed.
`test_if_the_third_has_lost_its_disk_the_store_says_why_it_waits_and_force_ends_that` shows that the new rule does not apply while a voter with that term is merely down.

**Second reader: accepted,** by reading. A majority has held any term that served, so of three voters or more, one bad disk can never bring this case about. No check of safety has changed.
It does concede progress: with one old and one lost disk among three voters, the store needs `recover --force`.
