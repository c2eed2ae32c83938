# `ckpt.keep` kept other bytes than the follower had read

**How it showed.** An independent tester saw it in the code. On real processes a follower read step 1, the job saved step 1 again, and the follower's `keep(1)` kept the new one with no error.

**Cause.** The request named only the step.

**Fix.** A rank remembers what it last restored or committed as each of its last 10,000 steps, and sends that along. The leader refuses to keep any other checkpoint.

**Test.** `test_a_follower_keeps_no_other_save_than_it_has_read` in `tests/integration/hosted/test_kept_steps.py`.

**Cost.** That `keep` raises `RefusedError`.
