# In a dense restore, busy peers are taken for silent

**This bug is open.** It costs only time.

**How it showed.** In [a benchmark on separate machines](../short-queues.md#on-separate-machines), hosts gave up on a live peer about 2,500 times, and storage was read 1.57 times over.

**Cause.** A host goes around a peer after 2 s of silence, and a fallback then reads that peer's blocks from storage again.

**Why it is not fixed.** More patience gave 1.03, but makes each dead peer cost that much longer. Nothing tells a busy peer from a dead one yet.
For the peers of the test nothing can: after 2 s, one that is paused for 2.9 s has sent just what one that is paused for good has. For a peer whose link is only full, a probe on another connection might, and that was not tried.

**Test.** `test_peers_that_are_busy_but_alive_cause_no_further_reads_of_storage` in `tests/simulation/cases/test_restore_partitions.py` is expected to fail. Half of the agents answer nothing for 2.9 s, and storage is read about 1.2 times over.
