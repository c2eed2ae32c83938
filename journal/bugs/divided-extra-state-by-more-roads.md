# A rank lost its own key of divided extra state, or got the others'

> **Replaced in part.** Ranks no longer compare what they hold of divided extra state, since [the stored tree](../the-stored-tree.md) says who saved what.

A tester of [the fix for divided extra state](resharded-extra-state-goes-stale.md) found this. **A part of it is open.**

**How it showed.** A key that began as None and was saved as a dict was gone after a restore on more ranks. If a list had gained a tensor, all ranks got all keys.

**Cause.** A rank held only those saved leaves that were leaves of its fresh state too.

**Fix.** It also holds those under one of its leaves, and those that stand where it has a branch with leaves. Its empty dicts stay.

**Still open.** If one rank holds all the keys, the others get them all too. Their dicts may as well have grown since the start, and to take them for divided would drop saved keys. An empty dict holds nothing, since it may be that of a rank with no part.
Once the ranks have saved their own parts, the step has several outlines, and a restore uses none. A fresh list that is shorter than the saved one is then refused, where it used to get a stale copy. `test_parts_that_ranks_have_saved_may_have_grown` shows that, and is expected to fail.
So is `test_a_rank_may_have_an_empty_dict_in_place_of_another_s_part`. A later tester found that such a dict is taken for one that has yet to grow, so that a restart on the same ranks is refused. Commit 12cfd57 refused it too, unless the run had begun on one rank: then it gave a stale copy. To allow it would pass over a dict that really has to grow. Leave the other ranks' keys out.
None in place of another rank's part counts as holding it, so every rank gets all keys, and a later save may keep a stale copy, as under 12cfd57. The rule before this fix divided such keys, but lost a rank's own key that began as None, and refused the next restart. `test_a_rank_gets_no_copy_of_a_part_for_which_it_has_none` is expected to fail.

**Tests.** `test_a_divided_key_may_have_become_a_branch_or_a_leaf`, and the expected failure after it, in `tests/integration/torch/test_extra_state_of_ranks.py`.

**Cost.** There is none.
