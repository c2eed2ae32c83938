# A second commit of the same state makes an evaluator's `keep` raise

**Open.**

**How it showed.** An independent tester found it on real processes. A job calls `save(20)` in its loop, and `commit(20)` of the same state as it ends. An evaluator that has read the first gets `RefusedError` from `keep(20)`, though the step has the bytes that it evaluated. The released code keeps the step. Without the last commit it passes.

**Cause.** `_is_meant` in `coordinator/launch/keeping.py` compares serials.

**Fix.** None yet. Nothing stored shows that two saves have the same bytes: the manifest has no digest, each block's checksum has a random seed, and the first save is deleted once it is replaced. A digest of the content in the record would do. Trusting a launch's second save would bring back a `keep` that silently keeps other bytes than were evaluated, which is worse. The loop yields the step again, and `keep` then works, so the manual's recipe now catches the error.

**Test.** `test_a_follower_keeps_a_step_that_was_saved_again_with_the_same_bytes` in `tests/integration/hosted/test_kept_steps.py` is expected to fail.

**Cost.** An evaluator that does not catch the error dies.
