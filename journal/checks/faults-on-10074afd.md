# The long checks on 10074afd

`make faults FIRST=56000000 SEEDS=3000` ran once, on 26 cores, and **did not pass as a whole.** Four of its eight checks passed. The simulator had 3,000 seeds in place of 10,000, for want of cores.

| Check | Result | Cause |
|---|---|---|
| Simulator | 2 seeds failed, in 416,277 faults | The check was wrong for both, about when an adoption ends. [They pass now](promises-checked-with-half-told-decisions.md). |
| History, first seed | Passed, with 1,134 faults | |
| History, with outages | Passed, with 1,089 faults | |
| History, with whole domains | 195 violations, all of them timeouts and missed floors | We starved it. See below. |
| History, without servers | One job got a false error, in 1,105 faults | A new leader blamed a rank that had rolled back first. d82ea797 [fixes that](history-in-a-loop.md). |
| Soak on SQLite | The disks grew by one checkpoint | [The soak was wrong](../replaced-tests/a-pin-in-the-soak.md). The mended one then passed. |
| Soaks from memory and on etcd | Passed | |

A second run of the simulator was started beside the history checker, under `nice -n 19`, but with `setsid`. Linux's autogroups then give it half of the machine whatever its priority, and joins took 8 to 12 s. Write 19 to `/proc/PID/autogroup` in such a case. The check with whole domains was not run again at that length.

That second run had 3,000 further seeds from 57000000, on 54ce7dca. Three failed, in 430,149 faults.

| Seed | Finding | State |
|---|---|---|
| 57001093 | [The rule for timers was wrong](../replaced-tests/timer-after-a-readers-rescue.md). | Mended. |
| 57001660 | An earlier snapshot commits behind the fence, before the adopted one. Nothing is lost. | Fixed, as below. |
| 57002200 | A restart waits for a slow host's save, and takes 49 s where 45 are allowed. | [The check was wrong](../replaced-tests/timer-after-a-readers-rescue.md#the-bound-that-follows-from-the-limits). |

**Tracing 57001660 turned up a real loss.** If the fence came in the middle of the leader's round for the old job, that round dropped the adopted snapshot in favour of a later one, which the fence then ended. f8cdf962 leaves snapshots after the adopted one out of that choice.
The seed itself is cured by choosing again if the launch is adopted while it opens a snapshot. Alone that led the seed into the loss. With both changes on 54ce7dca, the seed passes.

So about one fresh seed in 1,400 still fails, more often for a wrong check than for a wrong system. At that rate a run of 10,000 will not pass.
