# A rollback through a second Checkpointer mixed two tries at a step

**How it showed.** In the review of 9c4015d (`rollback_by_a_reader_mixes_two_tries`), one rank left a save out, and all rolled back through a read-only Checkpointer, as `dcp.load` does.
At the second try, that rank's call completed the other's old save. The commit had 48 rows of each try.

**Cause.** An attempt counts only the restores of its own Checkpointer.

**Fix.** A process remembers its last restore of each run, by the epoch of the launch and the restore's number, which are the same on all ranks. A save carries that mark if another launch of the same size
has made the restore since the saving launch joined. The leader fails a save or a snapshot whose ranks' marks differ (`SaveBarrier.require_one_try`).

A launch of another size does not count. An evaluator in rank 0's process would otherwise fail every later save, and at the time of the save it looks just like a rollback that the other ranks have yet to make.
So a rollback that each rank makes through a launch of its own is still unseen, like one from memory.
**That part is open.** `test_a_save_from_before_a_rollback_by_readers_of_one_rank_joins_none_from_after_it` shows it, and is expected to fail.

**Tests.** `tests/integration/save/test_rollbacks.py`.

**Cost.** `Staged` and `HostSave` have a new field. If a background thread restores the run on all ranks while the main threads save, a save that falls on both sides of that restore now fails.
