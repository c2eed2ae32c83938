# `flush` denied a run that only a copy had made

An independent tester found this. The last release has it too.

**How it showed.** `flush` on an archive said "There is no run", though `ls` listed it. The mount was read-only, but a writable one gave the same.

**Cause.** `flush` took a run without launches for one that does not exist, and a copy records no launch.

**Fix.** A run with checkpoints exists too. `flush` says that it has no snapshot to commit.

**Test.** `test_flush_finds_a_run_that_only_a_copy_has_made` in `tests/integration/hosted/test_copy.py`.

**Cost.** None.
