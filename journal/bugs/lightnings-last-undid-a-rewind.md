# Lightning's "last" undid a rewind

**Who found it.** An independent tester.

**How it showed.** With `save_last="link"`, a job that was started after `shardline rewind RUN sound` loaded the abandoned step with its NaNs, and committed on from there.

**Cause.** The link led to a path that the rewound table lacks, so its pointer was trusted.

**Fix.** "Last" passes over a step that a rewind has gone past, as it does a lost one.

**Cost.** One more question to the leader as a job starts.

**Test.** `test_last_passes_over_a_save_that_a_rewind_has_left` in `tests/trainers/test_lightning_paths.py`.
