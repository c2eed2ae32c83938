# Retention deleted the step of a pointer that was put back

A reader of the code found this.

**How it showed.** A job resumed from a `last.ckpt` that had been put back, and saved under other paths. The path then named a step that was gone.

**Cause.** Only the step in the table was spared.

**Fix.** A `fit` that leaves such a pointer in place spares its step, and the table notes it until the path is saved, removed or rewritten.

**Test.** `test_a_step_stays_while_a_pointer_that_was_put_back_names_it` in `tests/trainers/test_lightning_paths.py`.

**Cost.** The path keeps two steps meanwhile.
