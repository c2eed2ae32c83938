# A Transformers branch ends on its last weights, and calls its parent's step the best

An independent tester of the clients found it, in two runs of two. It is **open**.

**How to repeat it.** Train a run "base" for 4 steps with `load_best_model_at_end`, `eval_steps=2` and `save_steps=2`. Use `metric_for_best_model="loss"` and `greater_is_better=True`, so that step 2 stays the best. Delete its output folder. Train another run to step 8 with `options={"start_from": ("base", 4)}` and `train(True)`. Its `best_global_step` is 2, which the parent's run has, but the model ends with other weights. The parent itself, resumed in the same way, ends with those of step 2.

**Cause.** `_restore_inherited_best` in `transformers/trainer.py` looks only among the branch's own steps.

**Likely fix.** If the best step is from before the branch, read it through a read-only Checkpointer on the parent's run, with the branch's `rename`. That step must have led to the one from which the branch began, and the parent may have been rewound since. Nothing keeps it for the branch either, so the branch should warn if it is gone.
