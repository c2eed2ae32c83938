# A reader with a short `timeout` could not restore a dead job's commit

Found by an independent tester.

**How it showed.** A job that took snapshots died with its agent. Three readers in turn, each with `timeout=30`, raised `UnavailableError`.

**Cause.** [The roll call](a-reader-passed-a-paused-job.md) took a minute whatever the `timeout`, and each reader's agent began it anew.

**Fix.** Workers tell the coordinator their `timeout`, and silence gets at most half of it. The reader then gets the commit, with the warning. A shortened call records no verdict, so `rm` still gives the job its minute.

**Test.** `test_a_reader_with_a_short_timeout_gets_the_commit_and_gives_nobody_up` in `tests/simulation/cases/test_roll_calls.py`.

**Cost.** One field in the protocol. Each such reader waits [once](a-reader-waited-at-every-restore.md) for half its `timeout`, until somebody has waited the minute or the job is restarted.
