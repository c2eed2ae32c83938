# After a restart, Lightning's "best" was the latest step

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of the fixes found this, as `lightning_best_after_a_restart_is_the_latest`.

**How it showed.** With the example's strategy, a job resumed, finished, and tested `ckpt_path="best"`. It loaded step 6 with no warning, though the best was step 2, from before the restart.

**Cause.** Only the process that had saved a path knew its step.

**Fix.** Each checkpoint has the steps of the paths that Lightning has not removed. A process that does not know a path restores the latest step, and then the one that this names for the path.

**Test.** `tests/trainers/test_lightning.py::test_the_best_step_may_be_from_before_a_restart`.

**Cost.** A new process that asks for an older path restores twice. A path that no checkpoint lists, such as one from an earlier version, still means the latest step. A program that has copied the strategy must copy it again.
