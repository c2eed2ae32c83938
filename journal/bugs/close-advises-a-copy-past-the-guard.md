# `close` advised a copy that got round the archive's guard

**Who found it.** An independent tester, on real processes.

**How it showed.** A store had come back from a backup, and its archive was out while the job started. `close` raised, since the last step did not descend from the archive's. The error ended with a `copy` command. After that command the job was let in, and the archive retired the only copies of its newer steps.

**Cause.** `close` gave the same advice for a refusal as for an outage.

**Fix.** A refusal gives only its own advice. [Kept and spared steps outlast such a copy](absence-was-taken-for-a-release.md) in any case.

**What is left.** If the archive is out until the job ends, nobody has compared the two runs, and `close` still names that command.

**Test.** `test_close_does_not_wait_for_an_archive_that_refuses_the_step` in `tests/integration/hosted/test_archive.py`.

**Cost.** None.
