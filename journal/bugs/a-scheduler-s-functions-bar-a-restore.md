# A scheduler's list of functions bars a restore with other groups

Found by an independent tester.

**How it showed.** A scheduler of the program's own had a function for each group, and saved `None` for each, as `LambdaLR` does. The restart froze a layer, and the restore raised `TypeError: function is not a plain value`. Before [the fix for a scheduler's own lists](a-scheduler-s-own-list-is-not-fitted.md) it went on with the right rates.

**Cause.** `Regrouping._own_list` in `torch/schedulers.py` compares the saved list with the scheduler's attribute, and not with what its `state_dict` gives. `is_equal` cannot pack a function.

**Fix.** It compares with the fresh scheduler's `state_dict()`.

**Test.** `tests/integration/torch/test_changed_objects.py` failed before the fix.
