# Open: faults that leave no trace in reach

The review of 9c4015d listed these as inherent. Each proof names two histories in which everything that the deciding process can reach is the same, byte for byte. A promise makes it serve in the first, so it serves in the second too.
Three parts of that list were not inherent, and are fixed: [two empty etcds](two-empty-etcds-divide-the-nodes.md), [a clock that keeps jumping](a-jumping-clock-wears-old-steps-away.md), and [`recover --force` while disks of two stores answer](forced-recovery-chooses-another-store.md).

## A rollback undoes an `rm` that was made while no node could write

In the first history, all disks turn read-only, and then all processes restart. In the second, an operator also removes an old step before the restart, and the catalog is put back to before that. No disk has changed in either, the catalogs are equal, and no memory has survived. The store must list the step in the first, since it is a committed checkpoint.

The only way out is not to confirm such an `rm`. But [the limits](../../docs/limits.md#voters) promise that it works while no disk takes writes, and the leader cannot tell a disk that will stay so from one that the removal is about to free.

The harm is small. A disk that is merely full deletes first and then stores the record, so the rollback is noticed. The latest step and a whole run are removed only with a commit's witnesses. A step that comes back is restored with its own bytes, or its restore raises, and `rm` removes it again.

**Test.** `test_a_rollback_does_not_undo_a_removal_that_was_made_while_no_node_could_write` in `tests/simulation/cases/test_no_trace_left.py` is expected to fail.

## A rollback goes unnoticed if every witness that answers has an old disk

In the first history, a store of three nodes commits step 1, all processes stop, and one node stays dead. In the second it also commits step 2, and then the catalog and the other two disks are put back to before that. The catalog and both nodes that answer are the same in both. The store must serve step 1 in the first, since it must outlive any one node.

Waiting for every node would break that promise, and would only move the proof to three old disks. No counter or clock helps, since it would have to be stored somewhere that was not put back. A witness that is emptied and dies within one write is the same case: it is the silent node, and the others have not had the commit.

It takes a rollback of the catalog and of every witness in reach, to the same side of one commit. One witness that knows better stops the store for `recover` when it answers, also later.

**Test.** `test_a_rollback_is_noticed_though_a_node_is_silent_and_others_have_old_disks` in the same file passes with one old disk, and is expected to fail with two.

## Only another store's disks answer

A coordinator with a blank catalog has its token and its options, and nothing else. In the first history, it is store B's, which has lost its catalog and most nodes, and the operator runs `recover --force`. In the second it is meant for store A, which has the same token, and only those same disks of B call it. The two differ only in what the operator means. The same holds for a clone's disk at a real node's address, and for machines that were cloned with their memory, which are the real ones bit for bit.

A's disks lose nothing by it. They are refused when they return, and `status` names them. A token for each store rules the mistake out. There is no test, since the second history is the first.

## Two stores with one token in one list

A client has a list of addresses and a token. In the first history, the list has two coordinators of one store, of which one is dead, and the client must use the other. In the second, the silent address belongs to the store that the user means, and the other to a second store with that token. The client gets the same replies in both. It does notice as soon as both answer.

`--nodes` set too low on a blank catalog is alike. The coordinator sees just what that of a new and smaller store sees, which must begin. Only a name for the store in every command could tell these apart, and a token of its own is that name. There is no test, for the same reason as above.
