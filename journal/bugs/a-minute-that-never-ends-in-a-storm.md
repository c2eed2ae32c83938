# A minute that never ended in a storm

[The record no longer counts the silence](../held-only-when-known.md), which was the third fix below.

The history checker found it, in a folder.

**How it showed.** A run planned for 167 faults was stopped after 503. It had broken no promise, but had only 142 held snapshots, where its floor is a third of the faults. For its last five minutes no job with snapshots had resumed. The restarts waited for one dead launch, whose three agents had been killed and had no memory folder. Meanwhile the run had twelve leaders, and none lasted a minute.

**Causes.** The copies were gone and the machines were up, so there should have been no minute at all.

1. The record says whether a launch's snapshots die with its agents. A leader worked that out anew whenever it recorded a new agent's address, and took a rank that it had not heard for one with a memory folder. So a lost host, a new leader and a replaced agent together erased the fact, and from then on a refused connection proved nothing. The launch in question had met just these three faults. Its record was not kept, but a later run with more logging showed the erased fact.
2. A refused connection shows a dead agent only on a machine that is in touch, since a firewall refuses too. Only the agents of the dead launch and of the restart counted, and most restarts ran on two of the three machines.
3. Each new leader began the minute anew.

**Fixes.**

1. For the ranks that a leader has not heard, it keeps what the record says.
2. An agent of any launch of the run shows that its machine is up, once it has been in touch for 10 s of the wait.
3. While a leader hears no host of the launch, and has asked them in vain, it adds the seconds in which it served a wait to `Launch.silent_seconds`. A call or an answer of any host voids the count at once, and the launch's next write clears it. A new leader still waits 10 s and asks the hosts itself before it gives them up.

A leader may hear a host and die before it has cleared the count. The next one then goes on from that count, as if the call had been lost on its way. The gap is one write long, or lasts as long as the record cannot be changed, which is an outage. [No new snapshot is staged in that gap](an-old-record-gives-a-new-snapshot-up.md), so the hosts were silent with this very snapshot in each second that was counted.

**What failed.** The first guess was that the third cause was the only one, and the first change made the history run pause its faults until a restart had gone on. A second reader rejected that, since the store that failed the old run passed the new one unchanged. It was taken back.

**Tests.** `tests/simulation/cases/test_minute_in_a_storm.py`, and `test_a_restart_gives_lost_holders_up_though_the_leader_changes_often` in `test_misjudged_holders.py`.

**Cost.** One more field in a launch's record, and a write every 3 s during the minute.

**Still open.** If another host of the job still calls, and the lost holders are not known to be dead, each leader begins the minute anew. `test_the_terms_add_up_too_if_another_host_of_the_job_still_calls` is the expected failure. One number cannot carry that count, since different hosts may be silent under different leaders. The record would have to name them. Nor do the five minutes for holders that answer outlast a leader.
