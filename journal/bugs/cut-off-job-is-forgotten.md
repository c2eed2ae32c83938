# A job that had yet to save was forgotten in an outage

**How it showed.** A tester of the promises let a job restore, and an evaluator open and close 64 read-only Checkpointers. The job's agent was then paused for over a minute, and another reader joined. The job's first `save` raised `LaunchError`, though nobody had fenced it (`cut_off_job_is_forgotten`).

**Cause.** Beyond its last 64 launches, a run's record kept the writer, the active launches and [silent readers](failover-forgets-an-evaluator.md). A silent job that had not saved was none of these.

**Fix.** The record also keeps the last 64 silent launches that may still save. The next launch that saves fences the older ones, and they then go.

**Tests.** `test_a_job_that_has_yet_to_save_outlasts_an_outage_however_many_readers_have_come` in `tests/simulation/cases/test_remembered_launches.py`. `tests/unit/test_silent_readers.py` shows that the record stays bounded.

**Cost.** A record can be 64 launches longer while none of them saves.

**What stays open.** Such a job is still forgotten after 64 later launches that are not read-only and never save. That is the bound which silent readers have, and the same known issue.
The expected failure is `test_a_silent_job_that_has_yet_to_save_outlasts_any_number_of_later_ones` in `tests/unit/test_silent_readers.py`.
