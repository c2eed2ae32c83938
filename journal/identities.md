# Telling the store from a copy of it, and a node's folder from somebody else's

> **Replaced in part.** Terms still have random ids and folders an identity, but [fixed voters](voters.md) have replaced the vote among witnesses.

## The problem

Two slips by an operator lost data. Both were reproduced with real processes.

- Somebody rehearses on a snapshot of the store's disks, and later one of the copy's nodes starts with the real `--store`. Its notes had higher versions than the
  catalog's, so the leader concluded that the catalog was rolled back, and stopped. `recover` took the highest version of each note, and the real nodes then deleted every real checkpoint.
- `shardline node --dir` on a folder with its own `incoming/` and `trash/` deleted what was in them.

The history checker could find neither. Its disks are empty, old or rotten, but always from the one history that it runs, and it never mistypes an option.

## Options

These were reasoned about, and only the last was built. The choice is about what can be known, so there was nothing to time.

| Option | Why not |
|---|---|
| An id for each store and disk, and nothing more. | A copy has the same ids. Stores had one already. |
| Bind the id to the machine or the inode. | A real disk may move to another machine, or come back from a backup. |
| Believe a newer note only if two nodes have it. | A real commit can be left with one witness, and `test_a_commit_that_only_two_nodes_witnessed_is_not_forgotten` has that case. Two stray nodes would also get through. |
| A hash chain over each record. | It proves a fork only if both sides have written. If the real store was idle, the copy is a true descendant, and looks exactly like a rollback. |
| **A random id for each term, and a vote.** | Chosen. |

A copy can write nothing without a new leader, so its notes name a term that the real catalog does not list. A rollback to before a change of leader looks the same
from one node. The difference is in the other nodes: they know a real term, and have never heard of a copy's. Notes from a term that the catalog does list are believed from a single node, as before.

**The vote needs a rule to be safe.** A real leader might reach only two nodes, commit there, and be rolled out of the catalog. The others would then outvote a real commit. So a
leader changes no checkpoint until half of the nodes have a note of its term. The price is that saves fail after a change of leader while more than half of the nodes are away.

**Consent.** Every rollback "deletes" the steps that were retired since, so asking about each listed step would make `--yes` a habit. `recover` asks only about checkpoints whose
record is not an ancestor of the chosen one, or whose retirement rests on a term that one node alone has heard of.

## What the first design missed

- It refused for good any node with an unknown term. But a rollback just after a change of leader can leave a real node like that. If that term committed nothing, the node now drops those notes and is refilled.
- It looked only at nodes. A copy's *catalog* is worse: the real nodes look like old disks, and would obey its retirements. The first check for that used the last commit's term, and would have missed the likeliest
  rehearsal, which only restores. Notes now say whether most nodes knew of their term.
- With a blank catalog, a stray node can take a real node's name by being first. So `recover` also asks the nodes that were refused.

## Folders

The identity file alone would lock out every folder of an older release, and any whose identity has rotted. So one valid note or fragment also proves a folder to be a node's, and even then
the node deletes only names that it could have made. The identity is renewed at the next write and not by a timer, so that a node does not race with somebody who is removing its folder.

## When the witnesses are few

In seeds 5001841 and 5010359, one node of a copy made a leader take its intact catalog for lost. In both, outages had shrunk the quorum to three witnesses, and two of those had then lost their notes or
had another store's disk. Only witnesses voted. The rule was to believe the stranger as soon as they could no longer outvote it, although most of the store's nodes agreed with the catalog, and none agreed with the stranger.

Letting all nodes *outvote* it would be unsafe: nodes that were away for long know nothing of a real commit on the three. So they can only make it wait. A waiting node counts as silent, and a leader
begins only if it has heard a witness of every commit, so waiting can give no wrong answer. The stranger is still believed if half of the witnesses know of a term that the catalog does not, which is what a real rollback looks like.

The price is in one rare case: the catalog is really rolled back, a witness has lost its disk too, and most nodes have been away. `status` then says that the leader waits for nodes and names the refused one,
where it used to say that the catalog is lost.

## Two more cases for `recover`

In seed 221, a term reached two of five witnesses before the catalog was emptied. The other three outvoted them, which is right. But `recover` then counted the two as silent,
and asked for ever that they be started. Believing them would let a copy's `rm` delete a real step, since a copy that has committed nothing looks the same. Always counting them as heard would lose a
commit of an earlier term that only they have witnessed. So they count as heard if they answer at their own addresses and list no checkpoint or kept step that the plan lacks. None of their notes is used.
If they do list one, `recover` still refuses, and now says that they answer with another history.

In seed 57, `recover --force` heard one real node and a copy's node named `spare`. The real store had had no new leader since the copy was made, so the copy looked like its continuation. The plan
followed the copy, and with the operator's consent gave up two real steps. The simulator noticed only because its auditor knew no disk of that name. The store was wrong: a node that its own notes do not list is no
witness, so its history is no longer a candidate. A copy's node under a real name still looks like a rollback in that case, and consent remains the only guard.

## A term that committed nothing can still carry a commit

A node drops the notes of an outvoted term if that term committed nothing. Reading the code again raised a doubt: such a term rewrites a run's note at every join, and the new note is then the only
record of what earlier terms committed. A scripted case confirmed it. Two of six nodes witnessed step 11, the next term could write only to those two, and the catalog was rolled back to before step 11.
The other four outvoted the two, the two dropped their notes, and the store served step 1 as the latest without a word.

Now a leader that has yet to begin reads the node's notes first, and has them dropped only if they list no checkpoint or kept step that the catalog lacks. `recover` already had that test. Otherwise the node stays refused and counts as
silent, so the leader cannot begin without another witness. A leader that has begun has heard a witness of every commit, and drops the notes as before.

Two simpler rules fail by reasoning, and were not built. Dropping only after the leader has begun would stop the store whenever two nodes had heard of a harmless term. Always comparing would refuse a node for good
once the catalog had retired a step that it lists. The store does not bring the commit back by itself, since a copy's disks can look the same. It waits and says why, and the operator recovers from the refused nodes.

## A tie that `recover` settled only for itself

In seed 7004101, one of two witnesses alone heard of a term, and the emptied catalog was recovered from the other, which then began a term of its own.
`recover` broke the tie for the catalog and left the first node out, but one witness of two cannot outvote the other, so each new leader believed that node and asked for `recover` again.
Now `recover` has a node that it leaves out drop the rejected terms' notes, but only if they committed nothing and list no checkpoint or kept step that the catalog lacks; otherwise the node keeps them, and the store stays stopped until the operator chooses a side.

## `recover` on a catalog that is intact

In seed 8003736 most nodes were down, and one node of a clone looked like the continuation of an intact catalog. An operator ran `recover`, was shown that it would delete a step, and agreed. Without `--force`, `recover` now changes nothing
until the leader has found the catalog to be blank or behind. We first refused only plans that list a deletion. Seed 108 then lost a step through a plan that listed none, since it took the clone's record for a later one of the same store.
