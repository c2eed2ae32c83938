# A restore by columns asked for blocks that were never stored

The review of 9c4015d found this, as `columns_cannot_be_restored`.

**How it showed.** `verify` passed, and every restore on one layout raised "the segment has no such block". With 2,048 writers that hit 6 of 28 sizes between 4.5 and 5 TB.

**Cause.** A host with thousands of sparse runs bridges the small gaps between them. It also bridged the addresses between the end of one host's share and the next section, at which nothing is stored.

**Fix.** A gap is bridged only if its blocks are known to exist. Either it lies in the section of the wanted block that follows it, or a chunk of the manifest reaches the last block of the section in which it begins.
The first rule alone would cut the demand at every section, which is 150,000 runs for each host at 5 TB.

**Tests.** `tests/unit/test_shared_blocks.py`, and the case `fsdp-to-columns` of `tests/integration/restore/test_true_size.py`.
Two tests in `test_sharing.py` now tell `demands_of` that their sections are full. Their checks are unchanged.

**Cost.** None.
