# A catalog that may be a copy, and one that only seems to be

> **Replaced in part.** [Fixed voters](voters.md) have replaced the witnesses, and let only one of two leaders answer. The comparison of URLs stays.

## Two leaders on two etcds

A standby that was started on a copy of the etcd, and had never heard a serving leader, took over when the leader was paused. That deposed nobody, since the real etcd did not change.
In a scripted case the standby committed step 2, and the resumed leader then gave step 1 as the latest. The limits had described this, but it is a wrong answer.

Reading the election showed two more ways in, and scripts confirmed both. A leader that restarts on a copy finds its own address in the leader key, and needs no challenge.
And a copy can be loaded into a standby's etcd after the standby has looked at it.

The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Before each answer, the leader asks the witnesses whether they know a later term. | It would work whatever the URLs are. But a restore would then need nearly all witnesses, and today it needs only the fragments. |
| A standby challenges only after a probe, if the nodes name another catalog. | A leader that restarts on a copy claims the key before any node has called. Waiting for the nodes' calls would slow every cold start. |
| **Compare the coordinator's URLs with those in the catalog's own record of the store.** | Chosen. A copy carries the URLs of its original, so no node is needed. |

A coordinator reads that record just before it claims the leader key, which adds one read of etcd to a failover. If the record shares no URL with its `--etcd`, it claims nothing until a probe has passed, or an
operator has run `recover --move-catalog`. A passed probe is written to the catalog, as a key that names both lists of URLs. Without that key, two coordinators with different URLs for one etcd could
not start alone after both had been down. The key names both lists so that it does not vouch for an old URL after the store has moved.

At first, a store whose etcd got wholly new URLs needed `recover --move-catalog`, and one of our own tests stopped on that. Now a coordinator also leads if every other one answers and has the same URLs, since none is then left on the old etcd.
The command is needed only if some coordinator is silent. Two slips can still make two leaders, and [the limits](../docs/limits.md#misconfigured-processes) name them:
one URL that leads to different etcds on different machines, and a move while an old coordinator is only paused. Only the first option above would cover those.

The first test of the copy that is loaded later passed without the fix. Both simulated etcds had given the leader key the same revision, so the standby never noticed that its term on the blank catalog was over.

## `recover` gave up an intact catalog

Seed 9003126 had been described as a real node that stays refused after the recovery of a lost catalog. Its trace showed that the catalog was never lost. Of three nodes, one had been down for a whole term, one came back
with a disk from before that term, and the third was down. The two that answered made the catalog look like a clone's. The operator ran `recover --force` and agreed to delete a committed step, and the third node was then refused because it knew of that step.

Letting that node rejoin by itself would have erased the last record of the step, so we did not build it. The leader now waits for the silent witnesses before it calls such a catalog lost, and `recover --force` does not override that.
When the third node returns, the store serves with no operator. The price is that a real clone's catalog, in a store with a dead witness, must be emptied before `recover` works.

Seed 9100262, from the run that checked these changes, found a sibling. With most nodes down, `recover --force` followed one node of a clone that had a real node's name, and a node deleted an open save. No checkpoint was listed, so no consent was asked.
While the leader has not found the catalog lost, `--force` now believes only nodes at the addresses that the catalog has. A clone's disk at a real node's address still looks like a rollback then.

`recover` also reported success when half of the witnesses kept a history with a further commit, although the next leader stopped again. It now refuses before it changes anything, and names those nodes.

## Verbs whose outcome is unknown

`rewind`, `keep` and `rm` write to the catalog, and then wait 2 s for the nodes. If too few had the change by then, they exited as refused, although the change was in force. The leader now answers that it is unavailable,
so the command tries until its timeout and then exits with 3.

A verb waited a quarter of its timeout for the first answer, which is 1.25 s under the history checker. That is less than the leader's own wait for the nodes. Each new try wrote the rewind again, and had only a part of the time that was left.
A change now waits the whole timeout for one answer. A command that lists several coordinators still passes over a silent one after a quarter, since it first asks each which store it serves.

## What a node acknowledges after its disk was emptied

A fragment needs no read-back. A node can acknowledge one whose folder was removed during the sync, but no commit counts acknowledgements. The leader asks each node to list the save after the upload, and the node lists it from the disk.

A record copy is counted by its acknowledgement. If the leader sent one again before its next poll, the node answered from memory, even if the file was gone or an old one had been put back. The node now reads the file, and writes it again if it differs.

One gap was seen by reading, and [closed later](whom-a-recovery-believes.md#an-emptied-node-that-counted-as-caught-up). If a disk was emptied and the store's record arrived before the next poll, the node counted as caught up until the leader had sent it the runs' records.
