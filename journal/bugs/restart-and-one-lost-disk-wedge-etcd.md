# A restart of one etcd member, and the loss of another's disk just then, stop the catalog

**This is open.** Found by a tester of the operator's tools (`restart_and_one_lost_disk_wedge_etcd`), and once in about 45 random bursts of faults.

**How it shows.** One member has the whole catalog and no majority, and the other two wait for an operator. No checkpoint is lost.

**Cause.** A member that restarts beside a majority gives up its ID and its directory, and votes again only once it has caught up. Until then there are two voters, and etcd needs both.

**Why it is not fixed.** These were reasoned about, and none was built.

| Option | Why not |
|---|---|
| Delete the old directory only after the promotion. | Its ID has been removed, so the survivor would not take its vote. |
| Keep the old ID until the learner has caught up. | Two IDs cannot share a peer URL, so the old one would need another and a way back. The two changes of membership would still leave a window. |
| Start on the directory as it is. | It may be an old one, which [must not vote](old-etcd-disk-votes.md). |
| Found a new cluster on the survivor's directory. | The survivor has become etcd, so nothing of ours is there to restart it. It would also have to tell this case from two lost disks, where it may lack commits. |

**What has changed.** The waiting members give the remedy, in their logs and in `status`. docs/operations.md has [the steps](../../docs/operations.md#too-few-etcd-members-have-data).
They were run on a store in this state, with every role as its own process. It served 5 s later, and restored its checkpoint and committed the next.

**Test.** `test_etcd_outlasts_the_loss_of_one_disk_while_another_member_rejoins` in `tests/integration/etcd/test_etcd_rejoining.py` is expected to fail.
