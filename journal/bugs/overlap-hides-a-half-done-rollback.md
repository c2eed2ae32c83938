# With `overlap`, a handler saved a state that a reader had half restored

A tester of the clients found this, as `overlap_hides_a_half_done_rollback`.

**How it showed.** A signal landed in a rollback through a read-only Checkpointer, and the handler's overlapped save committed a tensor of step 1 with the loader of step 3.

**Cause.** An overlapped save clones small tensors, and [the check for memory that is being filled](handler-commits-a-half-done-rollback.md) saw only the clones.

**Fix.** The check also runs before the cloning.

**Test.** `tests/integration/torch/test_torch_resuming.py::test_a_handler_s_overlapped_save_clones_nothing_half_filled`.

**Cost.** None while no restore is in progress.
