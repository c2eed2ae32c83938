# Where a rescue ends

Several limits bound how long a restart or `flush` waits for a failed job's work. This page says why each stays. None of them costs a step that was reported as saved: a held snapshot is not saved, and its steps can be trained again.
The tests are in `tests/simulation/cases/`.

## Waits that end

**Five minutes of full disks, or of a stuck commit.** Restores must work with full disks, and disks may stay full for ever. So a restart must at some time go on without the snapshot, and only the length of the wait is a choice.
It counts only while the last commit could be read and no try gets further, and every rank is warned. The snapshot itself is given up only when the new job saves (`test_outages.py`).

**Ten seconds of silence of a host and its partner.** Until one of them speaks, the leader sees the same whether they are cut off or destroyed. If they are destroyed, no wait helps, and the job must still restart. So any bound loses
the snapshot in an outage that is a little longer. The 10 s count only while the store serves the restart's own hosts without a break, so an outage of the store never uses them up. Every rank is warned (`test_outages.py`).

**Ten seconds for a `save` whose hosts are all cut off.** The same argument holds. The leader does not even know that there is such a save, so it sees the same as after every job that was killed together with its agents.
Waiting for `save_deadline` would cost each of those restarts ten minutes, and a warning would nearly always be false. No rank has heard that the save is committed. If its hosts return before the restart saves,
it may still commit, and the restart has then read the step that was the latest when it asked (`test_serving.py`).

**Ten seconds for a host that was lost in the middle of a `save`.** The mirrors may hold every part of the last snapshot, but only that host knows whether its ranks had staged the later save too.
9c4015d waited half a second, and so [went back behind a staged save](bugs/restart-skips-a-staged-save.md). With no such save, a restart does not wait for a host whose part is mirrored, and takes as long as on 9c4015d (`test_short_waits.py`).

## Losses that no store can avoid

- **A host and its partner are lost, all agents are killed, a job's only host is lost, or a staged snapshot's host is lost.** No copy of some part exists any more. More copies would cost memory, and the loss of that many hosts would do the same. Only a commit survives it.
- **A launch's own restore discards its snapshots.** The job has asked to go back. If a later crash brought the snapshot back, the restart would resume from the very state that the job had rejected.
- **One rank hears "held" and another "staged".** Each is told the truth. A leader may die between telling two hosts, and the second host may stay cut off from every leader. It must then either wait without a bound, or say what it knows, which is "staged".
  A write to the catalog would not help a host that cannot read it. The store treats the snapshot as held if any host says so.

## `flush` after the agents are gone

If a job is killed together with its agents, `flush` exits with 3 after its `--timeout`, or with 1 if the leader hears hosts of other jobs. 9c4015d exited with 0, also when the hosts were only cut off and held a snapshot.
The leader cannot tell the two apart, so 0 would sometimes be false, and an operator who trusted it would stop the agents. Only somebody who looks at the hosts can know.
The error now says so, and the steps for an upgrade say to leave the agents running, and how to go on if they are gone.

A job that has closed leaves no such doubt once its agents have reported that, which takes a round trip and a write to the catalog. `flush` then exits with 0 under any leader (`test_short_waits.py`).
If the agents or the leader are killed within that moment, nobody who is left knows that the job took no further snapshot, and it is the case above.
