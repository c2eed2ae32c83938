# One rule for giving a held snapshot up

> **Replaced in part.** The minute stays, but [a census](a-census-of-the-holders.md) has replaced `timekeeper.py`, and [a restart uploads](uploading-for-a-refused-host.md) for holders whose key is refused.

## The problem

[Four timers](bugs/timers-cost-a-held-snapshot.md) freed snapshots whose parts were all sound, and both checkers excused them.

## The rule

`coordinator/launch/timekeeper.py` decides, for restores and for `flush`. A wait goes on without a held snapshot only if no copy of some part can be had:

| The part's holders | Wait |
|---|---|
| Are known not to have it | 10 s, in which live workers would have started a new agent |
| Are all silent | 60 s in which the store served somebody who waited, added up over all waits |
| Answer, but do not find the leader or are shut out of storage that [takes the leader's bytes](bugs/throttled-uploads-cost-a-held-snapshot.md), or have their key refused | Five minutes without progress, from when that shows |

A holder is known not to have its part if it answers without it, or another agent has taken its workers over. So it is if its launch has no memory folders, and its address has a stranger, or refuses connections on a machine from which an agent is in touch.
Work that was never held keeps its 10 s. Otherwise the loss of one host in the middle of a mirror, or with `mirror=False`, would cost a minute.

## What it costs

Seconds of virtual time from a restart's start to its end, in the simulator, with four hosts in two racks. The second figure is with a change of leader.

| Lost | Before | After |
|---|---|---|
| One host, or one rack | 2.1, 0.5 | 2.1, 0.5 |
| The same, in the middle of a mirror | 2.2, 10.4 | 2.2, 10.4 |
| One host, with `mirror=False` | 10.2, 10.3 | 10.2, 10.3 |
| All agents, with memory folders | 1.1, 0.3 | 1.1, 0.3 |
| All agents, with none, and the restart is on other hosts | 10.2, 10.5 | 62.3, 60.5 |
| All hosts | 10.1, 10.4 | 62.2, 63.4 |

On real processes, a restart whose two agents had died with the job took 10.2 s on the same hosts, on servers and in a folder. On another host it took 62.2 s and 60.3 s.

## What failed, or was turned down

- **Deleting the five minutes altogether.** A holder whose key has expired, or whose uploads hang, would fail every restart for good. So a host says whether a failed upload was shut out, and a failure of the disks is not.
- **Blaming the nodes for every failure of a host that reaches them.** `test_sick_hosts.py` showed a restart that waited for ever for one host's hung upload.
- **Going by the class of an upload's error alone.** A throttling bucket passed for the host's fault, and a lost mount for an outage.
- **Deleting the leader's probe at once.** The simulator's auditor rightly allows no deletion in a save that is open. The probe goes as an orphan.
- **Keeping the count in the launch's state.** The leader drops that after a minute's silence, just before the count ends. It is in the leader's context.
- **Taking any refused connection for a dead agent.** A firewall refuses too, and an agent with a memory folder comes back.
- **Letting a later reader go by the earlier one's questions.** It missed hosts that had just returned, so each wait asks them once itself.
- **Letting the minute count against `timeout`.** A restart with a short one would raise where it used to go on.

## What is left

Holders that are paused for over a minute look the same as lost ones. A new leader begins the minute again.
If it has heard none of a launch's hosts, it waits the minute for any launch that took snapshots, unless the record shows that [the last is committed](bugs/a-minute-for-a-committed-snapshot.md) or that [the job has no mirrors](bugs/a-minute-for-a-job-without-mirrors.md).
Only the leader probes. If its own host cannot upload but still writes records, a restart raises at its `timeout` as in an outage.
