# A late rank's try proves no unequal restores

In `test_a_late_rank_s_state_is_not_mixed_with_one_that_the_others_reached_after_a_rollback`, rank 0 saves step 2, passes the deadline, restores and saves step 2 again. Rank 1 then makes its first save of that step, and restores.

The test demanded that both saves fail, and that rank 0 then gets `InvalidInputError`. But both ranks make the same calls in the same order, so under [the rule of proof](../hosts-tell-their-past.md) that error is wrong.

It now demands that the late save fails, and that rank 0's second save commits together with rank 1's second. As before, the restored bytes must be those from after the rollback.

**Second reading.** A reader who did not write the change accepts it, by reading. The old test demanded an error that the known issues called false. The new one is stricter against a mix, since the save that was open beside the late one now commits and is restored.
`test_outcomes.py` and `test_mistakes.py` still demand the error, with its counts, where the restores really differ.
