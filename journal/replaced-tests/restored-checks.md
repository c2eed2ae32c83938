# Checks that had become weaker, and what took their place

No limit, timing, workload or seed has changed. Each new rule is the old one with more conditions, so no history passes it that failed the old one.

## The history checker

| Rule | Before | Now |
|---|---|---|
| A reader of a folder or a bucket misses a snapshot. | Any kill, pause, partition or full folder since its launch excused that. | That excuse is gone. Two counted ones cover only [the bug that is still open](../bugs/a-reader-goes-back-in-a-passing-fault.md). |
| `describe("held")`, or the restore after it, raises for a lost snapshot. | It needed no cause. | It needs a later snapshot or save, a newer job's call, an agent that was told to stop, an overloaded machine, or a fault in the restore or the 3 s before it. |
| A save raises for two unread failures that lack a rank. | Whatever kept the rank away would do. | The rank must have ended or gone on, or have missed the deadline while its host may have been in touch. |

The last rule knows that a host was out of touch only if one fault paused it, or cut it from every leader, for the whole time. Without servers the record names no leader, so only a pause counts there.

A snapshot whose loss is excused for one restore is now judged anew for each later one, where that used to end its claim.

Three histories that were made by hand gave no cause for these errors, and now have one. The forms with no cause are now violations.

## The simulator

| Excuse | Before | Now |
|---|---|---|
| snapshot pinned by a silent reader | A change of leader was enough. | The reader must have lost an agent. |
| staged snapshot needs a slow host that is left out | The store's warning had to name a host that had been slow at some time. | A fault must have slowed that host since the snapshot began, and the simulator's own count of copies must show a part that only slow hosts had. The job must have mirrors and a commit, and the restore must be a writer's. |

The warning is still demanded, since a loss in silence would otherwise pass. It no longer proves anything.

## New cases

- `test_death_in_a_copy.py` has a real job die in the middle of a copy. The checker must pass the sound store, and must call `snapshot-overwrites-the-last` a loss.
- `test_unsettled_stores.py` loses the leader or a domain for good while a seat moves, which found [a bug](../bugs/a-moving-seat-spares-no-voter.md). It also has launches join before a store's first start.
- `python -m simulation planted --no-cases --first N` hunts a bug with fresh seeds though it has a scripted case.

## The verdict of a second reader

**No, for each of the rules.**

- Both excuses of a reader need a fault of the old kinds within the old window, and at least the old wait. They still excuse a broken promise, as the old one did, and must go with that bug.
- The error of `describe` keeps its old condition and gains one. `_is_left_out` can hold only of a save that lacks a rank.
- A claim whose loss is excused used to end, and now goes on, so it can only add violations.
- The silent reader's excuse has lost one of its two causes. The slow host's needs the same warning in a shorter window, of a smaller set of hosts.
- A drill's healing ends the same slow links as before, since a drill makes them all with `slow_down`.
- The histories that were made by hand keep their verdicts with a cause, and fail without one.

Readers have since learned to outlast a short cut and briefly full storage. Their two excuses were not narrowed with that, so they are wider than the open bug, and only `test_readers_in_passing_faults.py` guards those waits.
