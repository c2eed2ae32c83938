# A rank lost its own key of divided extra state, or got the others'

A tester of [the fix for divided extra state](bug-resharded-extra-state-goes-stale.md) found this. **A part of it is open.**

**How it showed.** A key that began as None and was saved as a dict was gone after a restore on more ranks. If a list had gained a tensor, all ranks got all keys.

**Cause.** A rank held only those saved leaves that were leaves of its fresh state too.

**Fix.** It also holds those under one of its leaves, and those that stand where it has a branch with leaves. Its empty dicts stay.

**Still open.** If one rank holds all the keys, the others get them all too. Their dicts may as well have grown since the start, and to take them for divided would drop saved keys. An empty dict holds nothing, since it may be that of a rank with no part.
Once the ranks have saved their own parts, the step has several outlines, and a restore uses none. A fresh list that is shorter than the saved one is then refused, where it used to get a stale copy. The last test in the file below shows that, and is expected to fail.

**Tests.** `test_a_divided_key_may_have_become_a_branch_or_a_leaf`, and the expected failure after it, in `tests/integration/torch/test_extra_state_of_ranks.py`.

**Cost.** There is none.
