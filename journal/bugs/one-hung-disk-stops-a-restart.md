# One hung disk stopped a restart

Found by an independent tester.

**How it showed.** A job was killed with a held snapshot on two hosts' disks. At the restart one disk listed its files, but its reads hung. The snapshot was committed from the mirror within seconds. But that host's rank waited until its `timeout`, and blamed the store.

**Cause.** A host reads its own copy first, and did so with no time limit.

**Fix.** A restore's reads of a copy follow the rule that writes had (`agent/save/hanging.py`). Once none has ended for 20 s, the reader goes on to the other holders and to storage, and later reads do so at once. The copy does not count as lost, since it may be the only one: it is read again as soon as the disk has answered.

Arenas on the disk are now read on the same threads as copies, so a hung disk takes none from other work.

**Cost.** Such a restart takes 20 s longer than a healthy one.

**Test.** `tests/simulation/cases/test_hung_reads.py`.
