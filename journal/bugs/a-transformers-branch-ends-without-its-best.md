# A Transformers branch ended on its last weights, and called its parent's step the best

An independent tester of the clients found it, in two runs of two.

**How to repeat it.** Train a run "base" for 4 steps with `load_best_model_at_end`, `eval_steps=2` and `save_steps=2`. Use `metric_for_best_model="loss"` and `greater_is_better=True`, so that step 2 stays the best. Delete its output folder. Train another run to step 8 with `options={"start_from": ("base", 4)}` and `train(True)`. Its `best_global_step` is 2, which the parent's run has, but the model ends with other weights. The parent itself, resumed in the same way, ends with those of step 2.

**Cause.** `_restore_inherited_best` in `transformers/trainer.py` looked only among the branch's own steps.

**Fix.** If the best step is from before the branch began, the job reads it through a read-only Checkpointer on the run that `start_from` names. The parent may have saved that step again, so its `best_metric` must be the branch's. Nothing keeps that step for the branch. If it is gone or replaced, or was a grandparent's, the job warns and falls back on the folder.

**Cost.** Such a job opens one more Checkpointer as it ends. The test has one rank, and DeepSpeed was not run.

**Test.** `test_a_transformers_branch_ends_with_its_parent_s_best_weights_unless_those_are_replaced` in `tests/trainers/test_resumes_of_trainers.py`.
