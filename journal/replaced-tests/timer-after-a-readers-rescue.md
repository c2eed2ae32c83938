# The simulator's rule "timer", after another launch's restore

In seed 57001093, a second launch restored just after a change of leader, while the live job's workers were still unheard. So it asked for a rescue, which means the newest snapshot or a later one.
That restore ended with held step 20. The job then held step 23 and restored too, and the leader committed step 23 as the rescue. No timer had a part in it.

The rule counted only restores that lasted until step 23 had begun. It now uses [the window of a lost mirror](timer-after-a-lost-mirror.md): from the start of the held snapshot before the one that commits, unless that is committed already.

`test_a_rescue_that_a_reader_has_asked_for_commits_a_later_snapshot_too` tells the story, and fails with the old rule. The planted bug `timer-ignores-restores` is still caught.

## A change that was refused

In seed 57002200, all ranks had staged a save when the job died, and one host took 10 s for each payload. Its upload took 40 s, and the restart waited for it, as [the limits](../../docs/limits.md#restores) say it must.
The restart then read for 11.8 s over delayed links, and returned that step after 49.4 s in all. The drill allows 45 s. We tried allowing 15 s from that save's commit, and did not keep the change, so the seed still fails.

**Second reader: the rule for timers is accepted.** A longer limit for the restart was refused, since it was chosen to fit the seed.
