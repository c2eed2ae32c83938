# A restart's first commit waited an hour for its copy

**Who found it.** An independent tester, on real processes.

**How it showed.** A restart took a snapshot, and then committed. The archive did not get that first commit at once, as the manual says it does.

**Cause.** The snapshot made the launch the run's writer, so its hosts copied the step that it had resumed from. That began the pause of `archive_every`, even if the archive had the step already.

**Fix.** Only the copy of one of the launch's own commits begins that pause.

**Test.** `test_a_restart_s_first_commit_is_archived_at_once_also_after_a_snapshot` in `tests/integration/hosted/test_archive.py`.

**Cost.** Up to one more copy for each restart.
