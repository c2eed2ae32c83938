# Dead nodes and full disks must not stop a new leader

> **Replaced.** The changing list of witnesses and its small quorums have given way to [fixed voters](voters.md).

## The problem

The nodes keep notes of the catalog's records, so that a catalog that is lost or rolled back shows as one ([why](repair-and-recovery.md)). Two rules made that safe,
and each caused an outage, on real processes and in the simulator.

- A commit needed only two witnesses, so a new leader had to hear from all nodes but one. Two nodes that had died months ago, with all their data rebuilt, stopped the store at the next change of leader.
- A new leader waited until two nodes had every note that it inherited. With every disk full, one restore left a pin's note that nobody could take, and the next leader never began.

Reading on from there showed siblings. `rm` waited for witnesses too, holding its run's lock, and after a failover it was refused until half of the nodes had written a note, which full disks cannot.
A node stopped at the first note that did not fit, so it never saw a later one that would have made room. And after more than half of the nodes had died, no new leader could ever commit.

## What cannot be had

Suppose that nodes A and B alone may witness a commit. In one world A, B and the leader die, and the catalog is intact. In another they were first cut off together and committed, and the catalog was then
rolled back. The other nodes and the catalog are the same in both. So a new leader can do without fewer domains than a commit needs, and no more. Only the two numbers, and who counts, are free to choose.

## Options

Only the last was built. The others fail on some case by reasoning, so there was nothing to time.

| Option | Why not |
|---|---|
| A fixed majority of all nodes. | It is the simplest. But a store of 12 stops for good at its seventh death, and a store of six could no longer save on two nodes, which is promised and tested. |
| Drain dead nodes automatically. | It takes as long as the repair, never ends on a store without spare nodes, and a drained name cannot come back. |
| List dead nodes in the catalog, and leave it at that. | Roll the catalog back to before the list, and bring those nodes back: they agree with it. Planted, this fails 6 of the 7 cases of `test_no_rollback_hides_an_acknowledged_commit`. |
| Let nodes say how long ago they last heard a leader. | A promise would rest on clocks. |
| Keep notes in memory when the disk is full. | After a restart the node would vouch for an older state. |
| A file of ballast, given up when a note does not fit. | It does nothing for a read-only disk, and whoever filled the disk takes that room too. |
| **A list of witnesses that follows the nodes, and that the old list must witness.** | Chosen. It is dynamic voting, with a joint step as in Raft. |

The notes did not get simpler. One rule did get more general: new nodes, drains and moves between domains each had a way of their own, and now all are changes of the list.

## The numbers

On up to six domains they stay as they were: a commit needs 2, and a leader may do without 1. With 3 and 2, two nodes could die in the same seconds as the leader, but four could not die at once under a
running job. That is a real choice, and the behaviour that was promised already won. From seven domains on, a leader may do without an eighth of them, and at least the two that a stripe can lose. A commit needs two more
than that, so a leader meets two of its witnesses, and one may have an old disk. On 64 servers these are 8 and 10, the width of a stripe.

## Why it is safe

Take any state that the catalog has had, with its quorum Q, and suppose that a commit was acknowledged later. Then Q's `needed` domains hold a note that is newer than that state:

- If Q was still in force at the commit, as the quorum or as the former one, the commit's own note is on them.
- Otherwise Q had been dropped as the former quorum. That happens only once a store's note that replaces Q is on them.

A leader on that old catalog hears from all of Q but fewer than `needed` domains, so it meets such a note, and stops. It does not matter which other nodes are back or how old their notes are.
`recover` takes the newest note of the store that it hears, and applies the same rule with that note's quorum. So it either follows the chain to its end, or names whom it lacks. Every note is on a new quorum before that takes over.

The vote against a copy's disks ([identities](identities.md)) is now among the witnesses. So that long-dead nodes cannot outvote real ones after a rollback, replacing Q also takes half of its nodes.

**A commit deletes nothing until it has its witnesses.** The first design missed this. With eight nodes silent, a commit that was never acknowledged could have reached just those, been rolled back, and cost the
previous checkpoint eight fragments. Before, that was one domain's. So a commit is now written twice, and only the second note lets nodes delete. That note also tells later leaders that the commit needs no more waiting for, which is what ends the outage on full disks.

**What is weaker.** An old disk hides a note as a silent node does, and more nodes may be silent now. So a rollback goes unnoticed if all the witnesses that answer have old disks, where it used to be all but one of the nodes.
Joins, pins and failed saves never waited longer than 3 s for witnesses, as restores must go on. If fewer than a quorum can take their notes, a rollback while those few are silent undoes them. `rm` is now acknowledged by nodes that deleted
but could not write, and a rollback could then list a step that cannot be read.

## What it costs

`python benchmarks/dead_nodes.py`: 12 nodes and SQLite on one machine of 32 cores, which other work kept at a load of 30 to 150. The times run from starting the new
coordinator's process to a finished restore, and are medians of three, with the range.

| Before the change of leader | On 9b58de5 | Now, s |
|---|---|---|
| Two nodes died 5 s ago | no restore in 30 s | 1.9 (1.9 to 2.2) |
| Two nodes die with the leader | no restore in 30 s | 1.7 (1.6 to 2.1) |
| Nine nodes die, one every 3 s, with a commit after each | no restore in 30 s | 1.6 (1.6 to 1.6) |
| No disk takes writes | no restore in 30 s | 0.8 (0.5 to 0.8) |

One second of the first three is the wait that a new leader gives all nodes to answer. A save now writes to the catalog three times and not twice. In three alternating pairs of 200 commits of 384 kB, the median went
from 90, 78 and 33 ms on 4fb436b to 97, 85 and 39 ms. A node that dies or returns costs two writes.

## What the tests found

- The simulator's new aftermath, two domains dying with the leader, failed 3 of its first 40 seeds. In each, a node that was up had not been given its notes, so it was either off the list or counted as emptied.
  The leader could wait 30 s on a connection that had died with the node's machine. Since a25d883 it gives that wait up when the node answers from a new process, and with that 60 of 60 seeds passed.
- One seed ran `recover --force` while a single node answered. That left a quorum of one node that needed two domains, and so could never be replaced.
  Two others ran it while nodes were only restarting. The store forgot those nodes, and reported a checkpoint as lost. They now leave only the list of witnesses.
- A test of the vote committed where it should have been refused. The first guess was that a node had been dropped from the list as it restarted. The log showed otherwise: `status` had called a node up at a new address that the
  catalog did not have yet, and the next leader used the old one. `status` now waits for the catalog, for the address and for the list.

## A disk that was emptied during a sync

Seeds 7009449 and 7009261 failed with `unwitnessed commit`. We suspected that the check had missed a copy that was durable before the disk was emptied, but a trace of the node's calls showed that the node was wrong.
It had renamed the record copy into `notes/`, the disk was emptied 6 and 8 ms into the sync of that folder, and the sync succeeded on the folder that was gone. The node then acknowledged a copy that had never been
durable on its disk, and the leader settled the commit with one witness too few.

A node now reads the file back after the sync. If it is missing or different, the node writes it once more, as after any failed write, and refuses the copy if that fails too. Asking only whether the file exists
would miss an old folder that was put back. A disk can still be emptied just after the read, but that is the loss of a true witness, which the quorum allows for. The check is unchanged.

## A forced recovery forgot the failure domains

Seed 8007032 failed with `unsafe quorum`, because `recover --force` wrote a store record with no quorum and no domains, so the rule for records of an older release took seven nodes on three servers for seven
domains, of which a commit needed two. The leader usually replaces that quorum at once, but here most disks were read-only and it could not, so the recovery now builds its quorum with `quorum_of` from the nodes' real domains.

## Every disk fills in the middle of a commit

Seed 8000385 failed, and its check was right. This is how it was before the fix. The disks filled after the leader had checked the save's fragments and found enough witnesses at hand, but before the commit's record copy reached them.
The commit is then in the catalog, and `Records.update` holds the run's lock while it waits for witnesses without a limit, so a reader cannot join. A new leader waits too, in `witness_inherited_commits`.
A script that fills the disks when the unsettled copy is sent showed both: no restore in 60 s, and a restore within 10 s once there was room.

We built neither of the two short ways out. If readers were given the unwitnessed step, a lost catalog could take back a step that a job has restored. If the leader withdrew the commit, a node that had stored it
could bring it back in a recovery, after others had deleted its fragments. A sound fix lets readers join and pin the last settled checkpoint while the commit waits, also under a new leader.

That is what we then built. A save's first record also carries the run as it was, in `settled_body`, and the leader shows only that until the commit has settled. After 30 s without a quorum the commit counts as stuck, and
the leader releases the run's lock. A change that touches only other launches is then made to both versions (`rules.beside_commit`), and every other change waits. A new leader begins after the same 30 s, and
does not serve the launch that made the commit, whose save it would take for an open one. The price is that the first of a commit's two records is about twice as large. We did not measure that, nor build a smaller difference in its place.

The 30 s protect the fifth promise, since a restart does not wait for a stuck commit. To run the new code more often, we ran 2,400 seeds with 0.01 s in its place. They had 89 restarts from an older step, as they must, and no
unwitnessed commit or wrong deletion. Two other seeds failed, in the ways that 10106347 and 10311372 fail [without that change](history-checker.md#five-more-sweeps), to judge by their messages.
