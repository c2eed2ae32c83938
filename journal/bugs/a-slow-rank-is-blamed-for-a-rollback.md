# A rank that is slow to follow a rollback is blamed for it

**This is open.** The history checker found it on 68592f9c, in a folder.

**How it shows.** Rank 0 left step 6 out, restored, and saved it. Rank 1 was two seconds behind. It saved the first try and began its own restore 0.2 s later, as a partition began. Both tries failed for "different numbers of restores", and rank 1's next `save` raised `InvalidInputError`. Nothing wrong was committed.

**Cause.** `_why_restores_differ` in `coordinator/launch/barrier.py` fails the ranks that are behind after one second, and those that are ahead after another. That is a guess, since a rank that has not begun its restore may only be slow or unheard. The release has the same rule.

**A fix that is not applied.** Commit ceeaa826 fails the ranks that are ahead only on proof, which is a further save by the slower rank with no restore before it. With it, a rank that followed 3 s late committed on real processes. But ranks that await the outcome before a collective never give that proof, so a job whose counts really differ waits for `save_deadline`, 600 s in place of 2. Four tests had to change for that, in 2e5a192a. A second reader found them less strict and did not approve, so neither commit is applied.

**Test,** expected to fail. `test_a_rank_may_follow_a_rollback_some_seconds_after_the_other_has_saved_again`.
