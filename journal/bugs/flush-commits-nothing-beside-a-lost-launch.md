# `flush` committed nothing beside a launch whose hosts were lost

**Who found it.** It was among the known issues.

**How it showed.** A live job held a snapshot. A second launch joined, and its host was lost. `flush` failed after 10 s, and the live job's snapshot was not committed.

**Cause.** A flush asked for no commit until it had heard every launch.

**Fix.** It asks for the commits at once, and waits for them. It still fails afterwards, since the silent launch may have staged a later save, and the error names the step that is committed.

**Test.** `test_a_flush_commits_a_live_job_s_snapshot_beside_a_launch_whose_hosts_are_lost` in `tests/simulation/cases/test_stranded.py`.

**Cost.** None is known.

**The fix first had a race,** which an older test met once. If that early commit ended before the flush had chosen its target, the verb said that there had been nothing to flush. The flush now remembers what it has asked for. `test_a_flush_reports_what_it_has_committed_while_it_waited_for_another_launch` in `tests/simulation/cases/test_stranded.py` shows it.
