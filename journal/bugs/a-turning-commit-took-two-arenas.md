# A commit that turned to another snapshot took two arenas

**How it showed.** In one seed, a rank that had heard every outcome skipped a snapshot while voters were missing.

**Cause.** A commit that somebody waits for turns to another snapshot if its own needs a silent host. That takes a change to the run's record, which waits for the voters. Meanwhile the leader kept both snapshots, so the next held one took the last arena, and every later snapshot was skipped until the voters were back.

**Fix.** A commit keeps only the snapshot that it is turning to. If the record then refuses that one, the leader closes the upload that it has dropped.

**Options.** Closing the first upload before choosing the next needs no such cleanup, but costs a second write while hosts are under notice. Holding outcomes back would stop the job's snapshots just the same.

**Test.** `test_a_commit_that_waits_to_turn_to_another_snapshot_keeps_only_one_arena` in `tests/simulation/cases/test_training_through_outages.py`.
