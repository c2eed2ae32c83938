# An optimizer that was saved without its model gave parameters each other's state

The review of 9c4015d listed this as inherent. 2346c71 refused it, and [the stored tree](../the-stored-tree.md) dropped that check again. **It is fixed where one module has the parameters.**

**How it showed.** Two layers of one shape had changed places in the model's code, and each got the other's moments.

**Cause.** Such an optimizer, and any `state_dict()` of one, goes by position. We had held that its parameters have no names, but their module is in the process, though not in the state.

**Fix.** The first save looks for the smallest module that has all the parameters, and each save notes their names in the tree (`torch/orders.py`). A `state_dict()` leads to its optimizer, since both have the same dict for each parameter.
If a restore finds the same names in another order within their groups, it gives each parameter its own state. With any other names it goes by position, so a renamed model still resumes.
A fresh `state_dict()` leads to no optimizer. It is refused if the process has optimizers over those names, and none of them has the saved order. Those whose parameters are in the state count first.

**What cannot be known.** If no one module has the parameters, a program that lists two of equal shape in the other order makes the same calls as one that keeps the order, with arbitrary fresh values. To refuse one would refuse both. Nor are there names for a deep copy of a `state_dict()`, or in an earlier checkpoint.

**Tests.** `test_numbered_state_follows_the_names_that_a_module_outside_the_state_gives` in `tests/integration/torch/test_new_splits.py`. The test after it has no module, and is expected to fail.

**Cost.** Such an optimizer's first save and each restore search the process, which takes about 0.1 s, and once took a tester 2 to 4 s in a large process. Each save walks the model.

## The verdict of a second reader

**The proof holds for parameters that are in no module, and for earlier checkpoints. It fails for several modules.** If an optimizer has an encoder's and a decoder's parameters, each has a name within its own module, and a change of order shows in those names.
A save could note the class of each parameter's outermost module with its name there, and go by position only where two such pairs are equal.
