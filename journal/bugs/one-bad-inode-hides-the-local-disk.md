# One bad inode hides the whole local disk

An independent tester found it on real processes.

**How it shows.** One file of any run has a rotten inode, or the disk comes back read-only. The restart loses the held step after a minute.

**Cause.** The first error ended the search, and parts were opened for writing.

**Fix.** Each file is judged alone, and a part on a disk is opened for reading.

**Cost.** See [the rules](../only-on-proof.md#what-it-costs).

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
