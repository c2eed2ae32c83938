# After a rewind, a save replaced a kept step

> **Replaced in part.** After a rewind the save no longer fails, since [the kept step makes way](../a-kept-step-makes-way.md).

**How it showed.** A reader of the manual listed it as a documented loss. On real processes, step 2 was kept, the run was rewound to 1, and the job's new step 2 deleted the kept one.

**Cause.** A rewind lifted the protection of every step that it went past, unless that was kept again afterwards.

**Fix.** A step that an operator or `ckpt.keep` has kept is protected until it is released. `Run.kept_abandoned` is gone. `overwrite=True` still replaces it, and a step that only `keep_every` has kept is still replaced when it is trained again.

**Test.** `test_a_job_that_has_been_rewound_does_not_replace_a_kept_step` in `tests/integration/hosted/test_kept_steps.py`.

**Cost.** The rewound job's save of that one step fails, and says how to release it. That has since been replaced: [the kept step makes way](../a-kept-step-makes-way.md).
