# The first example for PyTorch failed on another world size

An independent reader of the promises found this.

**How it showed.** The restore raised for the example's `PerRank`.

**Cause.** The example gave it no `merge`, and no store can know what a new rank's generator should be.

**Fix.** The example has a `merge` that keeps the fresh generator.

**Test.** `test_the_manual_s_first_example_resumes_on_another_world_size` in `tests/integration/torch/test_new_splits.py` runs the page's own text.

**Cost.** There is none.
