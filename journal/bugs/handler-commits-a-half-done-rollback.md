# A signal handler committed a state that a second Checkpointer had half restored

A tester of the fixes to programs found this, as `handler_commits_a_half_done_rollback`.

**How it showed.** A signal landed in a rollback through a read-only Checkpointer. The handler's `commit` on the job's own one stored tensors of two steps.

**Cause.** Only the restoring Checkpointer knew of the restore.

**Fix.** The process keeps the arrays that its restores are filling (`worker/filling.py`), and a save of any memory among them raises. In PyTorch and in `dcp.load` that lasts until the plain values are in place too. An evaluator that fills other arrays stops no save.

At first that missed the `load_state_dict` that `dcp.load` calls after its reader has returned, so a handler could commit restored tensors with an old learning rate. The arrays now count as being filled while that call is on its thread's stack. The torchtitan manager likewise calls `load_state_dict` within its restore.
A `load_state_dict` that the program calls itself [cannot be covered](changes-that-no-call-shows.md).

**Test.** `tests/integration/save/test_beside_a_reader.py::test_a_handler_cannot_commit_arrays_that_a_reader_is_filling`, and `tests/integration/torch/test_dcp_writer.py::test_a_handler_cannot_commit_before_dcp_has_given_the_objects_their_state`. `tests/trainers/test_torchtitan_restarts.py` has the case of torchtitan.

**Cost.** A save compares addresses while a restore is in progress, and otherwise does nothing more.
