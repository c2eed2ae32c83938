# A saved parameter group was dropped in silence

**How it showed.** A tester of the clients restored plain SGD with two groups into an optimizer with one. Nothing warned, and `unexpected="raise"` did not raise.

**Cause.** The restore asked for all saved groups, so none counted as passed over. Only moments showed it, and plain SGD has none.

**Fix.** If the optimizer has fewer groups than were saved, the restore does not ask for the list of parameters of a group of which it has none. The usual warning and `unexpected` then name that entry.

**Test.** `test_a_saved_group_that_the_optimizer_lacks_is_reported` in `tests/integration/torch/test_torch_by_name.py`.

**Cost.** Such a restore makes one more small read. A stage of a pipeline with fewer groups than another warns even if it has no moments.
