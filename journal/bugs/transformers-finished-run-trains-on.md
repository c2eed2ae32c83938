# A finished run trained one more step at each restart

A developer found this while reading Transformers' loop, which does the same with its own files.

**How it showed.** A run whose `max_steps` fell within an epoch was started again after its last save, and trained a step beyond `max_steps`.

**Cause.** Transformers looks at `max_steps` only after a step.

**Fix.** Our Trainer runs no epoch in a finished run.

**Test.** The last start of `check_the_best_outlives_a_slip_and_its_folder`, and seed 3, in `tests/trainers/transformers_differential.py`.

**Cost.** None.
