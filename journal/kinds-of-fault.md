# The kinds of fault that the checkers never made

The review of 9c4015d named these as the reason why both checkers had missed most of its bugs. This is where each is made now. Only the first two columns mix it at random with other faults.

| Kind | The simulator's seeds | The history checker | Scripted tests |
|---|---|---|---|
| No descriptors | No | With `--hardships`, on nodes and coordinators | Yes |
| No memory, and so no new thread | No | With `--hardships`, on nodes and coordinators | Yes |
| Hung disks | Yes | With `--hardships`, only in `open` | Yes |
| Bad inodes | No, only bad sectors | No | `test_bad_inodes.py` |
| Outages of minutes around a restart | Yes | With `--outages` | Yes |
| Signals in the middle of calls | No | With `--hardships`, but the handler calls nothing of the store | Yes |
| Copies that differ | No | Yes | Yes |
| Kept steps on nearly full disks | Yes | No | `test_repair_room.py`, `test_kept.py` |
| A copy of the store | A copy's node | No | `test_catalog_copies.py` |
| Clocks that jump | No, they only differ | No | `test_jumping_clock.py` |

`tests/history/hardships.py` has the new ones. It lowers a running server's limit to what that has in use, takes a lease on each of a node's files so that opening one blocks, and sends workers a hundred signals a second.
Signals excuse no error. Without the option, a seed draws the faults that it drew before.

**Still missing at random** are limits on agents and workers, a limit on threads alone, handlers that save or close, bad inodes, nearly full disks, a whole copy of the store, and clocks that jump.
The first three need new rules for the errors that are then right. Root is exempt from the limit on threads, and a running process's calendar cannot be moved from outside.

**What it found.** One run on etcd had 171 faults and 606 commits, and no wrong answer. Two ranks' restores raised `InternalError` while the leader had no memory. That is the documented error, so the judge now allows it while that fault is in force.
`make faults` has no lane for these. Its runs of the history checker already take turns, and [a server without memory can crash](bugs/node-exits-when-short-of-memory.md), which the checker reports.

**A wrong first try.** A limit of no descriptors at all also fails `poll` with EINVAL, which gave over a thousand false violations. No real shortage does that.
