# While jobs began less than 6 s apart, no retired step was deleted

**Who found it.** An independent tester, before the change that caused it was released.

**How it showed.** A program opened a Checkpointer for each save, every 1.7 s. With `keep_last=2`, all of its 20 steps were still on the disk.

**Cause.** A new job [spares the listed steps](retention-takes-a-reader-s-step.md) until readers have been heard. There was one count of looks for all steps, and each job began it again.

**Fix.** Each job's wait ends by itself. A later job prolongs it only for the steps that are still listed.

**Cost.** None. A new leader still waits once more for what the last one was sparing.

**Test.** `test_the_room_comes_back_though_a_new_job_begins_every_two_seconds` in `tests/simulation/cases/test_leases.py`.
