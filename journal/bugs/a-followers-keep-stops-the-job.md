# A slow follower's `keep` stopped a job that had gone back

**How it showed.** An independent tester had a follower evaluate step 20 while the job rewound to 10. The follower kept 20, and the job and each restart then died at `commit(20)`.

**Cause.** A follower does not hear of a rewind until it reads on, and its `keep` counted as an operator's decision.

**Fix.** A follower cannot keep a step that a rewind has gone past.

**What stays.** A step that was kept before the rewind bars that save too, until it is released. A run has one checkpoint for each step, so either the save fails or [the kept one is lost](a-save-replaces-a-kept-step.md). It has since been cured: [the kept step makes way](../a-kept-step-makes-way.md).

**Test.** `test_a_slow_follower_does_not_bar_a_job_that_has_gone_back` in `tests/integration/hosted/test_kept_steps.py`.

**Cost.** That `keep` raises `RefusedError`.
