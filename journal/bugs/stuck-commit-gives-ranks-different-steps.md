# Two ranks got different steps if the undone pin was made beside a stuck commit

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** The tester of [the fix for undone pins](undone-pin-gives-ranks-different-steps.md) let rank 0 restore step 1 while the commit of step 2 was stuck, and rolled the catalog back. The next leader settled step 2, and gave it to rank 1 (`stuck_commit_gives_ranks_different_steps`).

**Cause.** The muster's rule took a commit for visible from the term that made it. A stuck one becomes visible in the term that settles it.

**Fix.** A record copy notes the term that has settled an earlier term's commit, and the rule goes by the later of the two.

**Test.** `test_a_late_rank_gets_no_other_step_if_the_undone_pin_was_made_beside_a_stuck_commit` in `tests/simulation/cases/test_one_answer.py`.

**Cost.** A record copy has a new field, `settling_term`.
