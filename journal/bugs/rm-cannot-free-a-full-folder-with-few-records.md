# `rm` cannot free a full folder if the run has few records

An independent tester found it.

**How it showed.** One small `copy` made a run, and then its disk filled. `rm --all` failed with "Free some space". The same struck a job's run after a `verify`, during which another program took every block that was freed.

**Cause.** A removal needs a new record. `RunLog` makes room for that only by deleting records beyond the newest three, and such a run has none.

**Test.** `test_rm_frees_a_full_folder` in `tests/integration/hosted/test_lost_steps_and_full_folders.py`.

This is open.
