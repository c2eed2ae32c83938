# Ranks with one key held different values, and one was dropped

A reader of the documents found this, which admitted it.

**How it showed.** Two ranks saved `Keyed(0, ...)` with different places in their data. The save committed one, with no warning.

**Cause.** Each rank gives such a value room to grow, so their boxes differ in size and were exempt from the comparison.

**Fix.** A rank also saves a checksum of the value, as an array that no reader lists. Those are compared like any copies, so the save fails unless `may_differ` names the entry.
The manual advises `Keyed(dp_rank, loader)`, and the stages of a pipeline draw different seeds for torchdata's workers. So that seed is left out of the checksum. torchtitan pickles the same state, so its adapter names the loader in `may_differ`.

**Test.** `test_different_values_under_one_key_are_not_dropped_in_silence` in `tests/integration/save/test_keyed.py`, and the last test in `tests/trainers/test_resized_loaders.py`.

**Cost.** A checkpoint has one more name for each key, and a save reads each value once more. A program whose values differ on purpose now needs `may_differ`.
