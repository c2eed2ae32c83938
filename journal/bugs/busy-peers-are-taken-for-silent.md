# In a dense restore, busy peers were taken for silent

**How it showed.** In [a benchmark on separate machines](../short-queues.md#on-separate-machines), hosts gave up on a live peer about 2,500 times, and storage was read 1.57 times over. It cost only time.

**Cause.** A host went around a peer 2 s after its last message, even while that peer's bytes were arriving. A fallback then read the blocks from storage again.

**Fix.** A peer is [judged by the time for which it leaves the reader's link idle](../scheduling-the-links.md#when-a-peer-is-given-up).

**Test.** `test_peers_that_are_busy_but_alive_cause_no_further_reads_of_storage` in `tests/simulation/cases/test_restore_partitions.py`.
