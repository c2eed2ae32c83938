# Starting an etcd member on a disk that may be empty or old

> **Replaced in part.** The shortcut for a restart while another member is down [let an old disk vote](bugs/old-etcd-disk-votes.md), and is gone.

## The problem

Raft assumes that a member never forgets what it acknowledged. Kill C, commit through A and B, kill both, empty or
roll back B's directory, and start B and C: they elect a leader and serve the old value. We reproduce this with both
kinds of disk on etcd 3.4.23 (`test_bare_etcd_loses_the_write_that_only_a_dead_member_holds`). An old directory looks
like any other, and `shardline etcd-member` has to be one command for every kind of start.

## The design

A member relies on its directory only as a last resort. Until it may start, the command listens on the member's peer port and tells the
others the last (term, index) in its write-ahead log. The rules are in `local/etcd/rules.py`.

| The others | What the member does |
|---|---|
| run as a majority | Commits a write through them, removes its old ID, and catches up as a learner in a scratch directory. Then it stops the learner, is promoted, moves the files into place and starts. |
| no majority, and one is silent | Waits, and says for whom. |
| no majority, and all are heard | The freshest waiting log starts, then the next, until a bare majority runs. The rest take the first row, and so does a member on whose directory etcd cannot start. |
| one runs, and the rest have resigned | If it is empty, it [copies that member's files](bugs/restart-and-one-lost-disk-wedge-etcd.md), and takes the row above. |
| all empty | Founds the cluster. |

The command ends in `exec`, so its pid is etcd's. The learner is a child that dies with it.

Not built: a record of each member's index kept on other hosts, which would spare an intact member the rejoin. It
misses a copy that is newer than the last record, and a rejoin takes only about a second.

## What failed

The first version `exec`ed the learner and left a helper process to promote it. A learner could then be running when
the voters died, so the rules had to tell learners from voters, and did so from each running member's `/members`.
All its tests passed. A random run did not: while writing, it killed one to three members, emptied or rolled back one
of them, and often killed more during the recovery. One seed in six ended with a member that could never rejoin, and
the logs showed worse. With A alive at index 1191, B (rolled back, 1182) started, and 0.4 s later so did C (1163). B and
C elected B, and **entries that A had committed were overwritten**.

The rules let C start only if it did not count B as a voter. A restarting etcd serves `/members` while it replays old
membership changes, and B was doing that at the time. Now no rule reads who votes: whatever runs is counted, and a
learner runs only while the others have a quorum. The same run on the same six seeds and two more (186 rounds,
587 kills) recovered every time, and each member had all 13,839 acknowledged writes of its cluster at their revisions.

**A rejoin took 8 s now and then.** `benchmarks/failover.py` showed it: it killed the leader 3 s after a restart, found that member still a learner, and so left
no majority. Once the log has been trimmed, a learner is sent a snapshot. Our reading is that etcd's announcement of itself is often inside it, so that it never sees it applied,
and repeats it only after 7 s. Now a learner that has a snapshot and does not serve is restarted, once. Rejoins after 150 writes, at a load average of about 100:

| | Rejoins | About 8 s | The rest |
|---|---|---|---|
| Open ports | 29 | 5 | 0.7 to 1.3 s |
| Closed ports | 18 | 8 | 1.0 to 1.4 s |
| With the restart | 57 | 0 | 0.6 to 2.4 s |

## A restart while another member is down

**The shortcut in this section has been taken out again,** since it [let an old disk vote](bugs/old-etcd-disk-votes.md). Members wait for C.

At first no member ever trusted its directory. So with C down, say for a repair that takes days, a plain restart of B stopped the store until C was back.

**What cannot be done.** Take two histories. In one, B and C die and B returns intact. In the other, A is cut off, B and C commit a write, both die, and
B returns on a snapshot of its disk from before that write. A and B hold the same bytes in both. So no rule among the members can serve in
the first and wait in the second. What is left is to make the second history rare, and harmless.

| Option | Verdict |
|---|---|
| Wait for C | The outage. |
| Start whenever another member runs | Loses the write with any old copy, if A is behind. With the check for copies taken out, `test_an_old_disk_makes_no_majority_with_a_member_that_missed_a_write` fails. |
| Remove C from the cluster once it is silent, so that A has every commit | Not built. It is sound even for snapshots, but helps only if it happens before B dies, and A and C could no longer outlive the loss of B's disk. |
| Require B's log to reach A's commit index | Not built. It finds most snapshots, but also refuses an intact B that merely died before C did. |
| **Let the directory show that it is no copy** | Chosen. |

**The mark** (`local/etcd/origin.py`). No tool can copy an inode's change time. A file holds the inode number and change time of an empty file beside it, and
the newest log's change time must equal its time of last write, which `rsync` and `cp -a` break. A directory is marked at the founding, when a learner has caught up, or
by the gate once etcd has served a read through a quorum. A disk that was laid aside and put back is no copy, but its member ID has been removed, and a running member is asked about that.

A snapshot of the whole disk still passes. That matters only if the other live member has also missed a commit and the third is down. The nodes' notes are then ahead of the
catalog, and the store answers nothing until `shardline recover`, after which the commit restores (`test_a_snapshot_that_passes_for_intact_loses_no_checkpoint`).

**Three mistakes of the first draft**, all found by reading it again.

- It marked a directory whenever etcd started on it. An old copy that started after a full stop, and was killed before it had caught up, was then intact.
- A member is silent for a moment between its beacon and its etcd. An intact but lagging B would take that for death and start beside a C that was starting
  on an old copy, and the two could outvote A. Now intact logs go first once a member runs, so such a C never starts; a test tries every combination of who hears whom.
  The 5 s of grace are not needed for that. They keep the older guarantee, that with all members heard from even a snapshot loses nothing.
- It required the other member to have served since its start, so a restart of both A and B was still an outage. The gate now tells whether a running member's directory is intact.

**Measured** at a load average of 70 to 100 on 32 cores. With C dead, B served 5.7 to 7.0 s after its restart, and A and B together after 7.2 to 7.5 s (five trials each).
A random run under writes kept one member down, paused another in half of the rounds, killed one or both, killed them again as they recovered, and in three rounds of five gave one member an
empty or old directory. In four seeds (123 rounds, 409 kills) every member ended each round with all 16,021 acknowledged writes at their revisions. In the 54 rounds that waited for two
intact members to serve alone, they did after 5.9 to 10.4 s.

## Times

etcd 3.4.23, three members on loopback, 500 keys of 1 KiB, on 32 cores shared with other work (load up to 16). From
running the command until the member answers a linearizable read; five trials each.

| Start | Least | Median | Most |
|---|---|---|---|
| A follower, intact directory | 0.69 s | 0.78 s | 1.17 s |
| A follower, empty directory | 0.86 s | 0.96 s | 1.05 s |
| A follower, old directory | 0.75 s | 0.95 s | 1.01 s |
| The leader, just after SIGKILL | 2.03 s | 2.06 s | 3.16 s |
| All three, after SIGKILL of all | 2.40 s | 2.77 s | 3.07 s |

A first start of three took 0.9 to 2.8 s. In the same run a catalog transaction took 5.2 ms at the median and a read
3.8 ms (SQLite: 0.6 ms and under 0.1 ms). That includes a new connection and a version check for every call, which
finds a dead or paused member before a write is sent to it. These times are from before the members' ports were
[closed](security.md#etcds-ports).

## Limits

- **One doubtful disk at a time.** If two members lose theirs, the
  members wait for ever or come up with an older catalog. Empty all their directories, and recover the catalog from
  the storage nodes.
- **With two of three down, one that returns waits for the other.**
- After a loss of quorum, the second member to start does vote before it has caught up. The freshest log is then in
  every majority, so that vote cannot elect a leader that lacks a committed write.
- Every restart beside a live majority copies the whole catalog and changes the member's ID.
- The member list is fixed.
- Run only with one and three members, on one machine, on 3.4.23.

## etcd's own client certificates were tried, and the gate stays

A review proposed to delete the gate, and to let etcd demand the certificate that members already derive from the token. That was built in
4c5aa6c, and removed in the next commit. It made src/ about 160 lines shorter. It refused every call without the token, and members rejoined and got through
their outages as before. But it does not keep the client port as closed as the gate does.

| On etcd 3.4.23, one member, one run each on a loaded machine | The gate | etcd's certificates |
|---|---|---|
| 1,100 idle connections to the client port, with etcd limited to 1,024 descriptors | It serves. | It did not serve after 1 s or after 7 s, and served again once the stranger hung up. |
| etcd's open descriptors 10 s after a stranger has opened 16,000 to 20,000 idle connections | 18 | 15,975 |
| The median of 100 reads of the catalog | 3 to 4 ms | 11 to 12 ms, since each call makes a new TLS connection |

etcd keeps a connection whose handshake never comes, and its `--help` shows no option that limits this. So anybody who reaches the port can use up its descriptors, and stop the catalog
without the token. I guessed that the peer port already allowed this, so that nothing would be lost. That was wrong: the same 1,100 connections to the peer port did not stop it.
The large flood says nothing about serving, since it also used up the machine's own ephemeral ports. Repeat it only in a network namespace.

It had other costs as well. The process beside etcd needs a port of its own to say that the directory is intact, so `--member` gains a URL. All URLs change to https, and a coordinator must find out by a
failed handshake whether one is our member or the operator's own etcd. And the client port can no longer demand the operator's certificate besides the token.

Try it again with a release of etcd that times its handshakes out, and with a catalog that keeps its connections.
