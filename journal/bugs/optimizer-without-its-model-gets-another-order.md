# An optimizer that was saved without its model gave parameters each other's state

The review of 9c4015d listed this as inherent. **It is fixed where one module has the parameters, and [otherwise open](changes-that-no-call-shows.md).**

**How it showed.** Two layers of one shape had changed places in the model's code, and each got the other's moments.

**Cause.** Such an optimizer goes by position. We had held that its parameters have no names, but their module is in the process, though not in the state.

**Fix.** The first save looks for the smallest module that has all the parameters, and saves their names in order, as an outline. A restore that finds the same names in another order refuses. With any other names it goes by position, as before, so a renamed model still resumes.

**Tests.** `test_an_optimizer_without_its_model_is_refused_if_the_model_s_parameters_have_moved` and the two tests after it, in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** Such an optimizer has one more plain value. Its first save and each restore search the process, which takes about 0.1 s, and took a tester 2 to 4 s in a large process. A save searches again only if the optimizer's parameters change. Earlier checkpoints are not checked.
