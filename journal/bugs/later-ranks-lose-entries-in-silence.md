# Only rank 0 warned of saved entries that a restore passed over

**How it showed.** A tester of the clients restored a list that only a later pipeline stage had, and that was shorter than when it was saved (`later_ranks_lose_entries_in_silence`). No rank logged anything.

**Cause.** Only rank 0 looked, and it judged by its own state.

**Fix.** Every rank warns for its own state, in the NumPy, PyTorch and JAX checkpointers.

**Test.** `tests/integration/restore/test_passed_over.py`.

**Cost.** Where all ranks pass the same entries over, each logs the line. Every rank with a list of arrays in its state now gets the checkpoint's names from its agent, which asks the leader once.
