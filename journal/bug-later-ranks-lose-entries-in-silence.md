# Only rank 0 warned of entries that it had no place for

This covers `later_ranks_lose_entries_in_silence`, which a tester of the clients found.

**How it showed.** A list or an object that only a later stage of a pipeline had came back short, and no rank said so.

**Cause.** The NumPy, PyTorch and JAX Checkpointers looked for such entries only on rank 0.

**Fix.** Every rank looks, and warns.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** Each rank of a pipeline may log one line at a restore. With the NumPy Checkpointer, each rank whose state has a list of arrays or an empty container now fetches the checkpoint's list of names.
