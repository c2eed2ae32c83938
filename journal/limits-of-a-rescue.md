# Where a rescue ends

> **Replaced in part.** Silent holders get [60 s, and full disks cost no snapshot](giving-a-snapshot-up.md), a launch's own restore [discards none](a-restore-only-reads.md), all ranks [hear one outcome](held-only-when-known.md), and a snapshot can outlast its agents [on the local disk](the-local-disk.md).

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

## The limits in detail

- An agent that gets SIGTERM waits up to 600 s for the newest snapshot to be committed. It does not wait for one that would replace a step that an operator has kept.
  If a dead job's snapshot waits for silent hosts, the agent goes after 10 s and leaves its part to its partner. If the snapshot is held and both must stop, they wait on.
- A partner uploads a host's part too if that host is silent for 2 s, fails, or falls behind. Once half of the parts are stored, a host is behind if it has gone at less than half their speed, and at the latest after 100 s more.
  If a newer snapshot is only `staged`, and so needs that host, the held one is committed first. A restart that leaves the slow host out goes on from there, and warns.
  It waits for the newer one if it uses that host again, or if the last mirror has failed, since the held one may then be old.
- A host counts as lost once it has been silent for 10 s of a restore's wait, in which all hosts of the restoring launch reached the store without a break.
  So if a host and its partner are both lost, a restart gives the snapshot up within 15 s of its `restore`. Until one has done so, each read-only restore of the run waits for those 10 s too, which is a known issue.
- A host that answers the leader is not silent, even if it has yet to find the leader itself. It gets five minutes. An agent that was started after the job's death is asked only if it is among the restart's, or has its predecessor's port.
- If all hosts of a job fall silent together, they may have a `save` that the leader has not heard of. For ten minutes, or for `save_deadline` if that is shorter, restores and `flush` give them the same 10 s, until a restart has done so.
  That `flush` then fails. A new leader begins those ten minutes anew.
- If more nodes come up during a rescue, its upload begins anew on all of them, provided that this is sooner than going on.
- If the store has been serving for five minutes, and in them no try to commit the snapshot has got further than an earlier one, a restore goes on from the last commit, or from nothing in a new run.
  That is so with disks that stay full, or a commit that stays stuck. The time runs across restarts of the job, and begins anew under a new leader. The first restart waits for at least 30 s, for one more try.
  A snapshot that is damaged is given up at once.
- A snapshot of a step that an operator has kept fails, as a save does, and the one before it stays. If the snapshot comes first, `keep` waits.
- When an agent with no memory folder is replaced, the mirrors that it held are gone. The leader then commits the newest snapshot at once, and `status` no longer shows it as held.
