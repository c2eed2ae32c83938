# Extra state of only empty dicts was lost if the ranks had built it in different orders

> **Replaced in part.** [The stored tree](../the-stored-tree.md) has replaced the outlines.

A tester of the fixes found this. [An earlier fix](four-leads-on-nested-states.md) had caused it. **A part of it is open.**

**How it showed.** Two ranks saved `{"code": {}, "math": {}}`. A fresh `{}` stayed empty, and a fresh None or a grown dict was refused.

**Cause.** The outline's key depended on the order of the keys, so there were two outlines, and a restore then uses neither.

**Fix.** The key depends only on the names of the dicts.

**A second fix.** If the ranks' empty dicts had different names, nothing said which outline was whose. A fresh form that had no leaves then stayed as it was, and any other was refused. One key for all was tried before, and gave every rank the first one's form.
Such extra state is now saved with a `PerRank` that has the key of the rank's outline. A restore that finds several forms reads it, and gives the rank its own.

**Still open.** A rank that has a dict which only another rank saved keeps its form, as under DCP. It may have gained that dict since the save, but the ranks may as well have changed roles, and the calls are the same. On another world size no form is a rank's own, and an older checkpoint does not say which is.

**Tests.** `test_ranks_may_build_the_same_empty_dicts_in_any_order`, and the four after it, in `tests/integration/torch/test_extra_state_of_ranks.py`. The last of those is expected to fail.

**Cost.** A save of different orders warns that the copies differ, as it did before. Each rank saves one more small value for a module whose extra state is a dict of only empty dicts. An earlier version that reads such a step uses none of that module's outlines.
If the forms differ, the restore makes two small reads first, so its hosts do not share the reading.
