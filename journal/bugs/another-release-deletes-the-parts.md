# An agent deletes another release's held parts

An independent tester found it on real processes.

**How it shows.** A service agent of another release starts by mistake, and is replaced at once. The held snapshot in the memory folder is gone.

**Cause.** A description of another protocol counted as damaged.

**Fix.** Only a failed checksum or a missing description removes a part. Others are left alone. An agent of 0.2.0 or earlier still deletes a later release's parts, so commit held snapshots before you go back to one.

**Cost.** See [the rules](../only-on-proof.md#what-it-costs).

**Test.** `test_foreign_files_are_never_committed` in `tests/simulation/cases/test_epilog.py`.
