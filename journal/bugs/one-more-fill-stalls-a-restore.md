# One more `fill` on one rank stalled a restore for a minute

> **Replaced in part.** Ranks no longer compare what they hold of divided extra state, since [the stored tree](../the-stored-tree.md) says who saved what.

A tester of [the fix for divided extra state](resharded-extra-state-goes-stale.md) found this, which that fix had caused. **A part of it is open.**

**How it showed.** After a change of the world size, one rank filled an average of the weights before all filled the model. It then waited for a minute.

**Cause.** The ranks match their comparisons by counting them, and every `fill` counted.

**Fix.** A `fill` counts only if a dict of extra state was saved under the first part of one of its state's names. A `restore` always counts.

**Still open.** Ranks that make different numbers of such calls still wait, warn and get all keys. That now includes a stage of a pipeline that calls `fill` with none of those names, while another stage's dict lacks saved keys.

**Tests.** `test_one_rank_may_fill_other_entries_first`, and the expected failure after it, in `tests/integration/torch/test_extra_state_of_ranks.py`.

**Cost.** After a change of the world size, a `fill` looks through the saved names under its own.
