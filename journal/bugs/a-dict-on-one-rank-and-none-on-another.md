# An object is refused if one rank saved a dict where another saved `None`

Found by an independent tester.

**How it showed.** Accelerate prepared a stateful loader over a Hugging Face stream on two ranks. Only rank 0 reads such a stream, so its `previous_state` is a dict there and `None` on rank 1. The save committed, and each restart on the same layout raised "The state has no place for". The release does the same.

**Cause.** `Saved.is_of_other_ranks` in `state/saved.py` does not count a name as that of another rank if this rank saved a branch of that name, or a leaf above it. `Rebuilder.passed_over` then takes the entries of the other rank for lost ones, and raises.

**Fix.** An entry is a rank's own only if its tree has a leaf of that name, or a leaf above it that is stored in parts. `Saved.is_entry_of_others` says so. The choice of a rank's tree is unchanged.

**Test.** `tests/integration/torch/test_uneven_objects.py` failed before the fix.
