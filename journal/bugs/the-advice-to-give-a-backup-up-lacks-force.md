# The advice for giving a backup up failed beside an empty disk

**Who found it.** An independent tester, on real processes.

**How it showed.** Two disks came from a backup, and the third was empty. `status` advised `recover` and `recover --yes`, and both exited with 3. Nothing was lost.

**Cause.** Recovery waits for a voter that has no records, unless it is forced.

**Fix.** The advice names `--force` for that case.

**Test.** Only a message changed, so there is none. The tester's case passes on real processes when it follows the new advice.

**Cost.** There is none.
