# A pruned model could not resume

An independent tester found this.

**How it showed.** With `ModelPruning` the resume raised that the saved optimizer had no match.

**Cause.** Moments go by name, and pruning had renamed `weight` to `weight_orig`.

**Fix.** A parameter takes the moments of its `_orig` name if the module has no such parameter.

**Test.** `a_pruned_run_resumes` in `tests/trainers/test_lightning_loading.py`.

**Cost.** Nothing.
