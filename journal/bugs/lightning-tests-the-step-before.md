# Lightning's `test` after `fit` loaded the step before the best

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of the clients found this, as `lightning_tests_the_step_before`.

**How it showed.** With the example's strategy, `trainer.test(ckpt_path="best")` loaded step 3 after a `fit` that had saved steps 3 and 6, and gave no warning.

**Cause.** The strategy restored the latest step while its own last save was still being uploaded. It also ignored the path, so it could never load a best step that was not the latest.

**Fix.** It waits for the save, and asks for the step that it has saved under that path. If that save has failed, or retention has taken the step, the restore raises.

**Test.** `tests/trainers/test_lightning.py::test_a_test_after_fit_loads_the_best_step`.

**Cost.** A load waits for the upload. A program that has copied the strategy must copy it again.
