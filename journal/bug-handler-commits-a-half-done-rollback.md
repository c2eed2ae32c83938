# A signal handler committed a state that a second Checkpointer had half restored

A tester of the fixes to programs found this, as `handler_commits_a_half_done_rollback`.

**How it showed.** A signal landed in a rollback through a read-only Checkpointer. The handler's `commit` on the job's own one stored tensors of two steps.

**Cause.** Only the restoring Checkpointer knew of the restore.

**Fix.** The process keeps the arrays that its restores are filling (`worker/filling.py`), and a save of any memory among them raises. In PyTorch and in `dcp.load` that lasts until the plain values are in place too. An evaluator that fills other arrays stops no save. What a trainer does after the restore has returned, such as its own `load_state_dict`, is not covered.

**Test.** `tests/integration/save/test_beside_a_reader.py::test_a_handler_cannot_commit_arrays_that_a_reader_is_filling`.

**Cost.** A save compares addresses while a restore is in progress, and otherwise does nothing more.
