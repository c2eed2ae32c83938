# A rank that is slow to follow a rollback is blamed for it

**Who found it.** The history checker found it on 68592f9c, in a folder.

**How it shows.** Rank 0 left step 6 out, restored, and saved it. Rank 1 was two seconds behind. It saved the first try and began its own restore 0.2 s later, as a partition began. Both tries failed for "different numbers of restores", and rank 1's next `save` raised `InvalidInputError`. Nothing wrong was committed.

**Cause.** `_why_restores_differ` in `coordinator/launch/barrier.py` failed the ranks that are behind after one second, and those that are ahead after another. That was a guess, since a rank that has not begun its restore may only be slow or unheard. The release has the same rule.

**Fix.** The save of the ranks that are ahead now fails for unequal restores only on proof: a rank that is behind has called `save` again with no restore before it, and that call has raised. The worker already told the leader of such a call. It now sets `has_unequal_restores` in that refusal, so no message or record has a new field. No clock enters this verdict.
The first try still fails after a second, since a rank that has begun a further restore can never join it. A restore forgives that failure.

**Other options.** A longer wait, or one that counts only while the rank is heard, is still a guess. Any later step under the old count is no proof either, since the quick rank may have saved it before its rollback.

**Cost.** Take a job whose restores do differ, and whose ranks await the outcome and then each other. The ranks that are behind hear the cause after a second, but the others wait until `save_deadline`, where they waited two seconds. Until then the store sees the same calls as from a sound job with a slow rank. [Four tests were replaced](../replaced-tests/unequal-restores-need-proof.md) for that.

**What remains.** A slow rank whose first try has failed must restore before it saves a further step, or that call raises.

**Tests.** `test_a_rank_may_follow_a_rollback_some_seconds_after_the_other_has_saved_again` in `tests/simulation/cases/test_blame.py`, and on real processes `test_a_rank_that_is_slow_to_follow_a_rollback_joins_the_second_try` in `tests/integration/save/test_outcomes.py`.
