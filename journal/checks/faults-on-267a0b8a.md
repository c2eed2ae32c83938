# The long checks on 267a0b8a

`make faults FIRST=70000000` ran once, on 28 cores, and **did not pass.** We stopped it after 18 minutes, since its first finding changed the source.

| Check | Result |
|---|---|
| The three soaks | They passed. |
| History, first seed | One job skipped two snapshots without need, in 1,125 faults. |
| Simulator | The first 3,219 seeds passed. Seed 70003219 lost a snapshot, since a `save` took its arena. `test_taken_arenas.py` has the case. |
| History, with outages | It was stopped. |
| History, with whole domains and without servers | They did not begin. |

We put the skips down to 267a0b8a itself, which kept all older snapshots of a job without mirrors until the newest was sealed. c08a5579 keeps only the newest sealed one. The long history run was not repeated on it.

## The runs before it

The history checker ran with three stores on twelve cores, each time on the newest source.

| Seed | Stores | Faults | Result |
|---|---|--:|---|
| 60000001 | Whole domains | 557 | [One check was wrong.](../replaced-tests/a-save-after-a-burst.md) |
| 60000020 | No servers | 593 | [It found two bugs.](../bugs/a-reader-stays-apart-from-the-job.md) |
| 60000030 | Whole domains | 585 | It passed. |
| 60000040 | No servers | 612 | It passed. |
| 60000050 | Servers, with an outage | 534 | It passed. |
| 60000060 and 71000001 | | | We stopped them to free the cores. |

Of about 8,000 plain seeds of the simulator from 60000000, seven failed. [Two](seeds-of-snapshots-and-restores.md) [pages](dense-storms.md) have their causes. A run from 71000000 was stopped after three minutes.
