# Extra state of only empty dicts was lost if the ranks had built it in different orders

A tester of the fixes found this. [An earlier fix](bug-four-leads-on-nested-states.md) had caused it. **A part of it is open.**

**How it showed.** Two ranks saved `{"code": {}, "math": {}}`. A fresh `{}` stayed empty, and a fresh None or a grown dict was refused.

**Cause.** The outline's key depended on the order of the keys, so there were two outlines, and a restore then uses neither.

**Fix.** The key depends only on the names of the dicts.

**Still open.** If the ranks' empty dicts have different names, nothing says which outline is whose. A fresh form that has no leaves then stays as it is, with no warning, and any other is refused. One key for all was tried before, and gave every rank the first one's form.

**Tests.** `test_ranks_may_build_the_same_empty_dicts_in_any_order`, and the expected failure after it, in `tests/integration/torch/test_extra_state_of_ranks.py`.

**Cost.** A save of different orders warns that the copies differ, as it did before.
