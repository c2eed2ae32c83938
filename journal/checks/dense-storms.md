# Dense storms, and the rare failures of voters, recovery and progress

About one fresh seed in 1,400 failed, and a seed costs 3 s of CPU. A run of 12,000 must not fail at all, so we needed the causes that are rarer still.

## What was tried

- **A faster harness failed.** The profile is flat: 9% is garbage collection, 6% the hand-over between threads, and no other line has 3%. With no young collections and `SCHED_BATCH`, four seeds took 10.2 and 8.8 s, against 9.6 and 9.6 s. That is noise, so nothing was kept.
- **Short storms with higher weights** found nothing in about 500 seeds.
- **Narrow storms worked.** Each lasts 10 s and has only about six kinds of fault, which last long. The leader restarts often, and the operator runs two or three verbs five times as often. Such a seed takes about 1 s. They draw no fault that a plain seed cannot. About 8,000 seeds of all these variants gave the nine failures marked "narrow" below. A scratch script patched the harness for them, so their numbers do not replay from the tree.
- **Reading** the checks beside the source gave two more, each proved by a case first.

## The failures

| Seed | Violation | Cause | Fix |
|---|---|---|---|
| 60011131 | restore | A domain died 80 ms after the storm, while a node whose drain had been undone had no seat. | [The check](../replaced-tests/seats-before-an-aftermath.md) |
| 60011440 | restart | A change of leader took 11 s, and three waits of 10 s followed each other: for a save's silent host, a commit, and that host again. | The store, along with 60011149 |
| 60102262 | memory given back | A silent reader had pinned the snapshot. | [The check](../replaced-tests/a-silent-readers-pin.md) |
| narrow 780001 | fifth promise | **A held snapshot was lost.** | The store, 1 |
| narrow 2289 | deaf leader, wrong deletion | `recover --force` believed a clone's node that answered alone. | The store, 2 |
| narrow 15401 | notes | A second `recover --force` revived a drained node. | The store, 3 |
| narrow 1560060 | reused id | A second `recover --force` put a run's record back. | The store, 3 |
| narrow 1240168 | unexpected exception | A deposed leader let a drained node go twice. | The store, 4 |
| narrow 280102 | calls in flight | A restore waited for word from a rank that had closed. | The store, 5 |
| narrow 2228 | serving | The operator never forced the recovery that a clone and an empty voter need. | [The check](../replaced-tests/doubts-and-calm.md) |
| narrow 2538 | false catalog loss | The excuse ended while a lost write was on its way to the nodes. | [The check](../replaced-tests/doubts-and-calm.md) |
| narrow 1080216 | deaf leader | A term's file rotted before the node could answer. | [The check](../replaced-tests/a-rotten-term-file.md) |
| by reading | calm | Three vanished launches ended in the idle time. | [The check](../replaced-tests/doubts-and-calm.md) |
| by reading | any aftermath | An interrupted drain took effect late. | [The check](../replaced-tests/a-drain-on-its-way.md) |
| near misses | restore, at 39 to 45 s | Each of a reader's restores waited 10 s for a dead job's hosts. | The store, 6 |

## The fixes in the store

1. A part outlives its agent through links to its arenas, and a link needs a name. The sweep removed a dead worker's names at once, so a snapshot that was sealed later got no files. On a single host it still counted as held and replaced the one before, and the agent's death then lost both.
   The sweep now spares a worker until its messages are read and its snapshots are linked. Keeping every name while any process has the file open would be simpler, but would leave the warm cache's files behind.
2. A term at unknown addresses meant either a clone or a store that had moved, and one node out of one was a majority for the move. The catalog then took the clone's history, and an open save was deleted. A checkpoint would have needed consent. One node alone no longer overrules a catalog.
3. The first recovery had made an old disk the only voter, and died before any node had its term. The second passed over that term, since all of its voters lacked it, and took the records from the old disk. It would have asked before it gave up a checkpoint.
   Nodes that know nothing new now overrule the catalog only if they are enough for a plain recovery by their own list of voters.
   We first judged the catalog by its last term that had changed anything. A second reader saw that an old catalog then won against nodes with later commits, and seed 1560060 showed that a still older disk won as before.
4. Letting a node go removes it from memory before the write. If the write ends the term, the term's tasks may run on for a moment. The store's record now takes no change after that end.
5. Time counts against silent hosts only while all of the restoring launch's hosts reach the store. An agent that was told to stop had exited before it reported its closing ranks as gone. Ranks that are closing no longer count, as they already did not for pins.
6. One read-only launch now waits only once for hosts that may hide a save. In the hardest random mixes, 52 of 121 readers had taken over 33 s, and the worst 45 s. Now 13 of 117 do, and the worst takes 40 s. [More time for the check](../replaced-tests/a-readers-second-wait.md) was refused.

## What is left

- Beside a dead job's snapshot, each of a reader's restores still waits, so a seed can still come within 5 s of its bound.
- A snapshot on a single host counts as held even if its files cannot be written. The agent warns of that.
