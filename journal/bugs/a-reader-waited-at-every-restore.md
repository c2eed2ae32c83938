# Beside a lost job, a reader waited at every restore

An independent tester found it on real processes. No release has it.

**How it showed.** In a folder, a reader with `timeout=40` took 20 s for each restore after the job's host was lost.

**Cause.** [A shortened roll call](a-roll-call-outlasted-the-reader.md) records no verdict, and nobody remembered it.

**Fix.** The agent notes how long it has waited for a call. While the record shows that same call unanswered, a restore that would wait no longer goes on at once, with the warning. Any record of the job ends the call. The agent keeps the note, since on full storage a reader's coordinator does not last.

**Test.** `test_a_reader_with_a_short_timeout_waits_for_a_lost_job_only_once` in `tests/simulation/cases/test_roll_calls.py`.

**Cost.** A job that is only paused gets one such wait for each pause, and not one for each restore.
