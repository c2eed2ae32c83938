# A Lightning `fit` after a test of the best checkpoint was refused

An independent tester found this.

**How it showed.** One process called `fit`, `test(ckpt_path="best")` and `fit` again. The first save of the second `fit` raised `InvalidInputError`.

**Cause.** The test's load was a restore, so the process counted as having gone back to that step, behind its own later ones.

**Fix.** Outside `fit`, a path that names an earlier step than the latest is read with `peek_with`, which does not count as resuming.

**Test.** `test_fit_goes_on_after_a_test_of_the_best` in `tests/trainers/test_lightning_paths.py`.

**Cost.** Such a load lists the run's steps once more.
