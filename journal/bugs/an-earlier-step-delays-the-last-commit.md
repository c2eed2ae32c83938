# An earlier step's copy made `close` raise

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** A copy took 9 s, and `save_deadline` was 13 s. The job closed while a kept step was being copied.

**Cause.** The last commit waited for that copy to end.

**Fix.** Once the latest commit is awaited, the archivist cancels an earlier step's copy, and tries it again afterwards.

**Test.** `test_the_last_commit_does_not_wait_for_the_copy_of_an_earlier_step` in `tests/simulation/cases/test_archives.py`.

**Cost.** The cancelled copy begins anew.
