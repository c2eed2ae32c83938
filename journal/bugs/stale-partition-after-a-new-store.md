# An agent served cached bytes of an earlier store

The review of 9c4015d found this, as `stale_partition_after_a_new_store`.

**How it showed.** A store was emptied and started again at the same address, and the agents lived on. A restore within 30 s returned normally, with half of one rank's items from the old store.

**Cause.** An owner knew a cached partition by its run, serial and addresses, and a new store uses the same serials again. A host's own reads and strips are not checked again after the load.

**Fix.** The cache notes the segment against which each section was checked, and a segment's id is random. A request that names another segment drops the partition, once its present users have finished, and loads it again.

**Test.** `tests/unit/test_partition_cache.py`.

**Cost.** None.
