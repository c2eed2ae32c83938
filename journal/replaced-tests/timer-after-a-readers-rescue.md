# The simulator's rule "timer", after another launch's restore

In seed 57001093, a second launch restored just after a change of leader, while the live job's workers were still unheard. So it asked for a rescue, which means the newest snapshot or a later one.
That restore ended with held step 20. The job then held step 23 and restored too, and the leader committed step 23 as the rescue. No timer had a part in it.

The rule counted only restores that lasted until step 23 had begun. It now uses [the window of a lost mirror](timer-after-a-lost-mirror.md): from the start of the held snapshot before the one that commits, unless that is committed already.

`test_a_rescue_that_a_reader_has_asked_for_commits_a_later_snapshot_too` tells the story, and fails with the old rule. The planted bug `timer-ignores-restores` is still caught.

## A change that was refused

In seed 57002200, all ranks had staged a save when the job died, and one host took 10 s for each payload. Its upload took 40 s, and the restart waited for it, as [the limits](../../docs/limits.md#restores) say it must.
The restart then read for 11.8 s over delayed links, and returned that step after 49.4 s in all. The drill allows 45 s. We tried allowing 15 s from that save's commit, and did not keep the change.

**Second reader: the rule for timers is accepted.** A longer limit for the restart was refused, since it was chosen to fit the seed.

## The bound that follows from the limits

A restore must wait for a staged save until its deadline, which is 60 s in a drill. So 45 s for the whole restart contradicted the documents. To give the save up sooner would lose a step whose host is still sending it.
The drill keeps its 45 s, and stops that clock only while a host that it has slowed down is uploading its share of a `save`, for one deadline at most. A snapshot, a healthy host's upload, the commit and the reading all count as before.
The seed passes with that on 54ce7dca. `test_a_drill_allows_a_restart_more_time_only_for_a_slow_host_s_share_of_a_save` shows that the same delay still fails for a snapshot, or on another host.

**Second reading.** A reader who did not write this bound accepts it. Unlike the refused one, it has no number that comes from the seed: the release 2346c71 already promised that a restore may wait until such a save's deadline.
It is looser in that one situation, and as strict in all others. So the seed passes because the check changed, and the restart still takes 49 s. The drill reads the agent's own state, so an upload that hangs on a slowed host is excused too, for up to 60 s.
