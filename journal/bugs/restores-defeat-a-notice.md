# Frequent restores defeated SIGTERM and `flush`

> **Replaced in part.** A restore now [ends no commit](../reads-end-no-work.md) unless it rewinds.

**Who found it.** An independent tester, on real processes.

**How it showed.** A job took a snapshot at each step and read it through its own Checkpointer. Its agents had 25 s of notice for a commit of 2 s, and yet the held step was lost. A `flush` neither committed nor failed.

**Cause.** Each restore closed the open commit. One that somebody had requested began again from its first byte, and the next restore closed it again.

**Fix.** A restore that does not rewind leaves such a commit open, since it would follow anyway. The commit now looks for a later restore in its own write, and then counts as a rescue, so that it cannot retire the step to which the job has just gone back.

**Test.** `test_frequent_restores_do_not_defeat_a_commit_that_somebody_needs` in `tests/simulation/cases/test_raised_restores.py`.

**Cost.** None.

**What is left.** Restores still [end the timers' commits](restores-stop-the-commits.md).
