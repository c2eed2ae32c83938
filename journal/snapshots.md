# Snapshots are saves that stop early

> **Replaced in part.** A restart gives silent holders [60 s, and not 10](giving-a-snapshot-up.md), chooses by [a census](a-census-of-the-holders.md) and [reads from memory](restoring-from-memory.md); partners [follow from the racks](racks.md), a save [takes no snapshot's arena](bugs/save-overwrites-a-kept-snapshot.md), and all ranks [hear one outcome](held-only-when-known.md).

## The problem

With a save every 20 minutes and two failures a day, Shardline lost 1,226 accelerator seconds a day and PyTorch DCP 1,291.
In both, 1,200 s were work that had to be redone, so no gain in the speed of a save could move the number. Only a fresher
checkpoint can. Committing after every step would wear the disks out, but most failures leave the hosts' memory intact, and
most of the others take one host.

## The shape

A snapshot takes the same path as a save until every rank has staged it, and waits there. If it is ever committed, it goes on
by the same path too. So the nodes, the stripes, the manifest and the restore did not change at all, and a snapshot can be
restored onto any layout because a restore only ever sees commits.

The save had no named states before this. The leader inferred them from four fields and the position of a coroutine, and its
loop for a launch waited for the whole commit. That is why a job that was fenced during its commit heard of it 10 s late. Now
the worker (`worker/flights.py`), the agent (`agent/save/state.py`) and the leader (`coordinator/launch/save.py`) each have a
table, and the commit is a task of its own (`coordinator/launch/commit.py`).

The choices below were made by argument, before any code ran, unless a figure is given.

### "Held" is an outcome and not a state

The first sketch had `HELD` as a state between `STAGED` and `UPLOADING`. Then a commit must wait for the mirror, or skip a state
and lose the outcome, and a commit that fails has no state to go back to. With the outcome in a field of its own, the mirror and
the upload run side by side, and a failed commit simply returns the snapshot to `STAGED`.

A snapshot that is committed before its mirror is done keeps its arena until the mirror ends. Calling it "held" at the commit would
have been true to the promise and false to the word.

### "Failed" is final without the catalog

A snapshot must cost no catalog write, but a failure that only one leader knows of can be undone by the next. So a host mirrors its
part only once a leader has said that the snapshot is whole. Until then the host has the only copy of its part, and it drops that
copy before it tells its workers "failed". After that it never says "failed", whatever a later leader concludes, but "staged".

The first version of this argument forgot the agent's death. Its replacement could not know whether the part had been mirrored. So
the agent passes the leader's word on to its workers before it sends a byte, and they repeat it to a new agent.

The price is that two ranks can hear different outcomes of one snapshot, if the leader changes at the wrong moment. Each is true.

### One ring for all hosts, and not a partner for each

| Option | Mirrors that one host can hold | |
|---|---|---|
| Each host tries the next candidate when its partner fails | 6 or more | Needs no word from the leader, but the memory is not bounded by the host's own share. |
| The leader shifts the whole ring after a failure | 3 | Chosen. The snapshot that met the failure is only staged. |

Each host learns only its own partner. A list of all agents in the view would have been 84 MB for each change at 2,048 hosts.

### A save takes a snapshot's arena if it must

An explicit `save` may find all three arenas in use, and must not be skipped. A fourth arena would raise a host's need from six times
its share to seven, and its first use would stall the trainer for the page faults. So the save takes the arena of the newest snapshot
that has no outcome. The worker cannot call that snapshot "skipped" by itself, since the agent may have mirrored it a moment ago. The
agent sees the arena's generation move, and the leader decides.

### A restart asks whether the workers live

The simplest rule is that any restore commits the run's newest snapshot. Then an evaluator that restores every few minutes makes the
store write 5 TB each time. So the restore waits until it has heard from every worker of the old launch, which takes under 3 s, and asks
for the commit only if one is gone or silent.

### A new leader waits for the hosts

A restart used to wait only for saves that its leader had heard of. After a change of leader it resumed from the older step, and the
staged save then committed. Now it gives the old launch's hosts 10 s to call. So that a job which ended long ago costs no such wait, the
leader notes the end of a writing launch in the catalog. That is one more write for each launch, and it serves saves and snapshots alike.

### An agent that must go has the snapshot committed first

The agent that workers start hands their sockets to the host's service agent when that returns, and sockets do not carry mirrors. It
could exit and let the workers repeat themselves, but if the workers died in that moment on a host and on its partner, a held snapshot
would be lost. It does what it does on SIGTERM instead: it takes no new snapshots, has the newest committed, and then leaves.

### Old failures are not news

Every failed save used to be written to the catalog, and each new leader wrote all of a host's old ones again: 60 writes for 60 old
failures. A failure that a host or a worker has decided is final as it stands, since that host has dropped its part. It needs a write only
to close a save that is open. What a host cannot decide alone now travels with its part (`PartFailure`), and not among its refusals.

## What the simulator found

Somebody who had not written the snapshots listed their promises, read the code, and had the simulator check each promise
([the list](what-the-simulator-judges.md#what-is-checked)). Each bug below has a case in `tests/simulation/cases/test_snapshots_mended.py`, which fails without its fix.
None gave wrong bytes or a mix of steps. Most made a restart lose a snapshot that it should have had.

| Found by | What went wrong | Fix |
|---|---|---|
| Reading | A snapshot was called held with no mirror. The leader counted two agents as two copies, and an agent that replaces a dead one holds the same arenas. | Held needs a mirror of each part. |
| A storm | A restart gave the snapshot up after one failed upload, and said that no host answered. A host that had failed this try counted as silent. | Only silence loses a part. |
| A careless job | After one rank had restored once more than the others, their snapshots were discarded as if by a rollback. The job had no checkpoint and no error until two deadlines of ten minutes had passed. | A snapshot that lacks ranks goes the way of a save, and the error names the ranks. |
| A drill after a storm | An agent that was told to stop waited ten minutes for a dead job's snapshot that lacked a lost host. Meanwhile it skipped every snapshot of the next job. | The leader gives that up after 10 s. |
| A drill | A leader that had been paused for 11 s took all the old job's hosts for lost. Each launch's loop excused its own hosts, and the restart's loop ran first. | Whoever judges a silence first accounts for the stall. |
| A storm | A new leader released the last good snapshot in favour of a newer one that its host had given up. | One that is given up replaces no other. |
| Reading, after that one | A new leader that heard of a damaged part before it heard of its mirror dropped the held snapshot. | Nothing is released or given up until the hosts have had their 10 s to call. |
| Reading | A rescue after a hang became an ordinary commit if the leader changed during its upload, and so retired the last ordinary checkpoint. | The open save in the catalog says that it is a rescue. |

Two more took a thousand seeds each, and have their cases in `tests/unit/test_snapshot_rules.py`:

| Seed | What went wrong | Fix |
|---|---|---|
| 1012 | A partner had uploaded a part as a fallback, and that commit failed. On the second try its old report kept overwriting the owner's new one, so the rescue waited for its deadline of ten minutes. | The leader keeps each holder's report. |
| 1249 | A paused leader woke, called two snapshots held, and let the hosts drop the first. The new leader then waited a minute for the first one's mirror, and held no later snapshot meanwhile. | A snapshot needs no mirror once a later one has an outcome. |

The first long run found one that broke the fifth promise, in seed 7000258. A job hung, and the leader was paused while the restart waited. The agents' requests said how long each worker
had been silent, and had themselves waited for seconds when the leader read them. So the silence seemed to have begun after the restore, the job counted as alive, and the restart
went on without the held snapshot. Subtracting the leader's own stall would not cover a delay in the network. Instead each request now repeats the time of the leader's last answer, and silences count from then.
Seed 7000840 lost a snapshot in a similar way. A process that reused the launch's name was being refused, and meanwhile its agent reported it as a sign of life of the lost rank. Agents now report only admitted workers.
A review found the opposite mistake. After a pause of 10 s, the leader took a live job's old news for a hang, and committed its snapshot as a rescue for a reader's sake. The leader's last stall no longer counts as the workers' silence.

Seeds 7001365 and 7003648 had one cause. A host that could not reach the leader gave a snapshot up at its deadline, although the leader had heard of it and had released the one before it. Both were then lost.
We first took the former seed for a fault of the check, since one rank had heard `failed`, and excused it. The second seed lost a held snapshot of a job on one host, so the excuse was taken back. A host now waits for the leader
once it may have reported a snapshot, as it does for a save's upload. While the leader is silent it does not report new snapshots as packed, so those still fail at their deadline.
Releasing the older snapshot only after every host has acknowledged the newer one was not built, since it would add a round trip to every snapshot.

In seed 8000284 a save found no free arena and took that of the snapshot for which a `flush` was waiting, so the flush failed although that save was about to commit a later step.
A flush now waits for such a save too. It still fails if the leader hears of the lost arena before any rank has staged the save, and a save still takes an uncommitted snapshot's arena before that of a committed one whose mirror is unfinished.

A storm alone is a weak test of the fifth promise, since with 60 faults in 30 s two hosts are often in trouble. So there are also drills, which stay within the promise.

Wrong guesses and false alarms:

- The first fix for the agent that must stop also gave snapshots up when it was the leader that had been cut off. The 10 s now count only while that agent is heard.
- The three tries that a restart allows a rescue looked as if they could be over in 3 s, while the nodes restart. A script showed that each try waits 10 s for the nodes, so nothing was changed.
- The check for "held too soon" first missed what an agent tells through a standby's relay. It now looks at both kinds of message.
- The check that memory is given back counted a half-received mirror as a copy of its part. The snapshot could not be completed, and a host may keep such a one until its deadline.
- The first drill for stopping agents demanded their exit within 45 s while the job went on saving without a pause. An agent rightly waits for those saves.
  The drill now demands the commit within 45 s while the job runs, and the exit within 45 s once the job is gone.

Eleven bugs were planted. Ten were found, after 1 to 52 seeds, and the one that releases the only held snapshot for a staged one took 40. The eleventh reported a whole snapshot as failed.
It was not found in the few minutes that its search had, and is not in the list of planted bugs.

`close` used to raise at the first failed commit of the last snapshot. It [now waits through failed tries](bugs/close-reports-failure-of-a-step-that-commits.md), and at its deadline says that the step may yet commit.

Not mended: in one storm the leader changed again and again, a rescue failed 44 s into the run, and the restart then found no host that answered. The job had a short
`save_deadline`. The likely cause is that agents drop a dead job's snapshots 30 s after that deadline, even while a restart waits for them. That has not been confirmed.

### A short deadline cost a held snapshot

Seed 634 on 954e697 broke the fifth promise. The agents dropped a dead job's snapshot 30 s after its `save_deadline`, which was 3 s there, while leaders came
and went. The deadline is meant to bound one upload, and a user who shortens it does not expect to lose a step for that. The agents now wait ten minutes at least.
The simulator's excuse for memory that is kept for a lost host follows the same figure, which is what it already allowed a job with the default deadline.

### A host that was lost during its mirror slowed the rescue

The benchmark of lost time showed it. The leader began to upload the newest snapshot, since the lost host had not been silent for long yet, and gave that up only after
10 s. With the commit's 37 s, that used up nearly all of a restart's minute. It now turns to the held snapshot after 2 s, and back again if the host returns.

## A rescue, step by step

Host B is lost, and takes the job down with it. Host C has its mirror, and host A lives too.

1. The agents on A and C see their workers' sockets close, and tell the leader.
2. The leader picks the newest snapshot of which it can still reach every part. If B was lost before it had mirrored the very newest, that is the held one before it.
3. Each agent uploads its own part. Once B has been silent for 2 s, the leader has C upload B's part too. It does the same if B answers but goes at less than half of the others' speed, and the first upload to end counts. C checks it against the checksums that B made.
   Since C then has twice as much to send as the others, the nodes let it skip their queues.
4. The leader commits it like any save. It marks the checkpoint as rescued, unless that replaces an ordinary one of the same step, and retires no ordinary checkpoint for it, since the last step may be what caused the failure.
5. Meanwhile the job restarts. Its `restore` reads the snapshot from the hosts, and by default returns once it is committed (`coordinator/launch/rescue.py`). If both copies of some part are
   lost, or the commit gets no further for five minutes, the restore goes on from the last commit instead, and warns.

Time counts against a snapshot only while the store is serving (`coordinator/launch/patience.py`). Restores, `flush` and the agents all go by that rule, so an outage never costs the snapshot.

The leader keeps nothing about a snapshot that the agents cannot tell again. The run's record has their addresses, so the leader asks those that do not call (`coordinator/launch/search.py`). A restore goes ahead without them once they have neither called nor answered for 10 s.
After a minute of silence the leader drops a launch from its memory, but notes in the catalog if that has left a snapshot, and takes it up again for the next restore or `flush`.
A launch whose hosts all fell silent at once may have a save that nobody has reported, so the leader keeps that one for up to ten minutes.
