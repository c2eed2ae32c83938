# `keep` after a skipped save kept the try before a rewind

**How it showed.** An independent tester rewound a job from 20 to 10. Its `save(20)` was skipped, and the `keep(20)` after it kept the abandoned checkpoint.

**Cause.** The request named only the step.

**Fix.** A try at a step counts among [what the rank has seen](keep-keeps-another-save.md), so only a later commit of its own launch can be kept for it.

**Test.** `test_a_save_that_has_not_committed_does_not_keep_the_try_before_a_rewind` in `tests/integration/hosted/test_kept_steps.py`.

**Cost.** That `keep` raises `RefusedError`.
