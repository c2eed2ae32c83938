# The command that "finishes the copy" left the kept steps out

An independent tester of the operator's tools found it, in two runs of two.

**How it showed.** Put the archive on a full tmpfs, and give the job `save_deadline=8`. Commit step 1, keep it, commit 2 and 3, and close. The error says that `shardline copy run --to ARCHIVE` finishes the copy. Once there is room, that exits with 0, and has copied only step 3. Nothing has named step 1, so an operator who now clears the scratch store loses it.

**Cause.** `await_archive` in `worker/archiving.py` advised a verb that copies one step. It asks about the earlier steps only once the latest has arrived.

**Fix.** The error says that the command copies that step alone, and how to find and copy the kept, spared and sound steps. It does not list them, and `copy` still takes one step at a time.

**Test.** `tests/unit/test_archive_advice.py`.
