# A read-only branch of torchtitan ran on random weights

An independent tester found this.

**How it showed.** A `load_only` job had `start_from` a step that was gone. It began afresh and exited with 0. Also, a `load_step` that named the parent's step raised.

**Cause.** The manager took any `NotFoundError` for a sign of an empty run. And it tried to rewind the empty branch to its parent's step.

**Fix.** Only a missing `load_step` of the job's own empty run leads on to torchtitan's folder. The parent's step is restored without a rewind.

**Tests.** `test_a_branch_starts_from_its_parents_step_or_not_at_all`.

**Cost.** None.
