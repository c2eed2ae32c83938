# Padding used up the reserve on disks that were filled once

An independent tester found it on real processes. The fix for disks that are kept full had caused it, and no release has it.

**How it showed.** Readers took turns on a run with a record of 54 KB and on 40 small runs. After about 20 of those the reserve was empty, restores raised `UnavailableError`, and `rm` exited with 3.

**Cause.** A node had one spare, and padded each record to its size. So every small record kept the large one's old file, and the large one grew anew out of the reserve.

**Fix.** A record takes only its own blocks. A node has a spare for each power of two of sizes, and cuts it to the record. One spare that is cut to size would hand most of a large record to another writer at each turn.

**Test.** `test_large_and_small_records_take_turns_on_a_full_disk` in `tests/unit/test_node_records.py`.

**Cost.** A writer that keeps the disk full gets the blocks that are cut off. So records of unequal numbers of blocks that share a spare and take turns still wear the reserve down beside it.
