# A DeepSpeed engine could not skip an optimizer that was not saved

An independent tester found this with a step that had only weights.

**How it showed.** A restore with `missing="skip"` raised `AttributeError`, after it had filled the weights.

**Cause.** The optimizer was given the skipped entries to load.

**Fix.** It stays fresh, and its masters are made from the restored weights.

**Test.** `test_an_engine_may_skip_an_optimizer_that_was_not_saved` in `tests/trainers/test_deepspeed_renames.py`.

**Cost.** There is none.
