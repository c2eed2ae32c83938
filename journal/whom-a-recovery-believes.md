# Whom a recovery believes

> **Replaced.** Nodes no longer outvote each other's terms, and `recover` goes by a quorum of [fixed voters](voters.md).

[Five sweeps](history-checker.md#five-more-sweeps) left five seeds open in recovery and elections. We replayed four of them on the source of their sweeps, where they failed again, and then with only the fixes added, where they passed.
Seed 10112037 was not replayed, since its fix draws a random number and so changes the story. The options below were reasoned about, and only the chosen ones were built.

## Another store's disk rebuilt an emptied catalog

In seed 10106347 two of four real nodes were down, node0 had another store's disk, and a second disk of that store called from elsewhere. Those two outnumbered the one real node that answered.
`recover` then asked whether it had heard enough witnesses, but it took the list from the record that it was about to believe. The other store had two nodes, so one was enough.

| Option | Why not |
|---|---|
| Refuse whenever any node of another store has called. | One stray node would block every recovery, and it would not help if no real node had called yet. |
| Compare the addresses in the record with those that answer. | In this seed node0 had the same name and address in both stores. |
| **Require most of the nodes that the leader expects.** | Chosen. It counts `--nodes`, or all that have called if they are more, and leaves out emptied ones. |

The price is that a store with half of its nodes dead now needs `--force` after its catalog was emptied. One node of two is still enough if the other has not disagreed, which an older case requires.

## `recover --force` followed a copy's node

Seed 10108909 needed no new fix. Its sweep ran on source from before "Let recover --force follow no node at an unknown address while the catalog may be intact". With that commit added the seed passes,
and without its check `test_recover_offers_no_deletion_from_an_intact_catalog_on_the_word_of_one_node_of_a_copy` fails.

## A vote that could never end

In seed 10501521 a term reached one node, and the catalog was rolled back to before it. Four of six witnesses outvoted that node, and it dropped the term's records, and with them its vote.
But the term's record had also been on its way to two troubled disks, one of them a voter's. Now three witnesses agreed with the catalog, two knew more, and one had no vote.
The two were told to wait until more nodes had answered, although all had, and the leader could not begin without them.

| Option | Why not |
|---|---|
| Remember which terms were outvoted. | The next leader would have forgotten, and would wait in the same way. |
| Refill a node as soon as it has dropped a term. | It would then vouch for a catalog that no leader has checked yet. |
| Believe the two, and stop for `recover`. | A copy's disk at a real node's address looks the same, and `recover` would then follow the copy. |
| **Once every node has answered, treat a node that waits as outvoted.** | Chosen. It drops only terms that committed nothing, and only records that list nothing new. |

An emptied witness may have known the term, so this vote no longer proves that the term committed nothing. A commit on one of the catalog's nodes shows in that node's answer, and the node keeps its records.
A commit could also lie on nodes that joined after the catalog's state. So a node now also keeps a store record that names a witness whom the catalog does not list.

## Two leaders with one revision

In seed 10112037 a rollback took back one claim of the leader key, and the next claim got the same revision. The first leader began its term before its next look at the key.
The key now holds a random word after the address, and each transaction compares the value as well as the revision. Comparing only the address would miss two coordinators that advertise the same one.
A second key for the word would have cost one more read in every check that the leader leads.

## The quorum that seemed to be replaced unsafely

Seed 10111057 was the auditor's fault. It filed quorums under their printed form, and `recover --force` lists the same witnesses in another order, so a lookup raised `KeyError`.
That happened before the auditor had noted the new record, so it compared each later record with an outdated one, and at last reported an unsafe quorum. With the names sorted the seed passes, and no check has changed.

## An emptied node that counted as caught up

The leader sends the store's record last, and takes a node that has it for caught up. But it sends only what the node lacked at the last poll. A script that empties a disk just as the list of witnesses changes,
and then kills the leader, left that disk with the store's record alone. It did so too if the disk was emptied during the write, because the node then writes the file again.

The leader now names the runs' records along with the store's, and the node refuses the store's unless it has them all. It looks before and after the write, and removes the file if they are gone.
Sending all records each time would cost their size at every change of the witnesses, and would miss a disk that is emptied halfway.

## What is open

- `recover --force` believes the nodes that answer. On a blank catalog those may be another store's, if [no real one answers](bugs/forced-recovery-chooses-another-store.md). A copy's disk at a real node's address still looks like a rollback, and only the operator's consent guards against it.
- If real nodes are refused although they have the only record copies of a commit, `recover --force` follows the others unless the operator has stopped those first, as the manual says. It names the nodes that it leaves out, and [lists their checkpoints as deletions](bugs/forced-recovery-drops-a-commit-without-asking.md).
- If a disk is emptied during the write of the store's record, and the node dies before its second look, that record stays alone until a leader refills the node. A run's record copy that has rotted leaves the same state.

## The limits in detail

- A new leader notices the loss if any node that answers knows more than its catalog. A copy of the catalog that lacks nothing passes for the real one, and its leader fences the old one like any other.
- Plain `recover` fences so many voters that every majority includes two of them, since one may have an old disk. Emptied voters do not count.
- `recover --force` makes do with the nodes that answer, and gives the store a new id, so that no earlier leader can act on them. The others rejoin when they return. Saves then get serials from 2^32 up, so that none is used twice.
- A node that comes late with an older term's record that the catalog does not know stops nothing. It sets the record aside and keeps its own fragments of those checkpoints, and `status` warns.
- With a blank catalog, the leader waits for as many nodes as `coordinator --nodes` says, so set that to the real number. It makes no new store while a node with records answers.
- `recover` fills a blank catalog only from a store that has half of those nodes, and half of all that answer. With `--force`, half of those that answer will do, unless two stores answer.
- If no voter that answers holds the last term that served, an intact catalog looks like a clone's. The leader then waits for the silent voters, or stops if as many lack that term as `recover` needs.
