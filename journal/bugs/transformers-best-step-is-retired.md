# The store retired Transformers' best step

An independent tester found this on real processes.

**How it showed.** With `metric_for_best_model` and `save_total_limit`, the best step was gone when training ended. With no limit, only three steps stayed.

**Cause.** The limit became `keep_last`, which knows no best step and also counts committed snapshots.

**Fix.** The store [spares each save until the trainer releases it](../sparing-a-trainers-steps.md).

**Test.** The cases "limit" and "only-best" in `tests/trainers/transformers_differential.py`, and `tests/integration/save/test_sparing.py`.

**Cost.** A run with no limit keeps every save, as Transformers does. With one, rank 0 asks the store twice after each commit.
