# The search for an optimizer's model stalled a save, and refused a sound restore

A tester of [that search](optimizer-without-its-model-gets-another-order.md) found this.

**How it showed.** Beside a module whose children held their parent, a save took 70 s and failed. After two layers had changed places between two saves, the second was refused to the objects that had saved it.

**Cause.** The search followed each circle until Python's stack was full. And the names that it had found were kept for all later saves.

**Fix.** It visits each module once. A save keeps only a weak reference to the model, and reads the names anew.

**Tests.** `test_the_search_for_an_optimizer_s_model_does_not_go_round_a_circle` and the test before it, in `tests/integration/torch/test_torch_resuming.py`. The test that the model is searched for only once now counts the calls of `find_all`, since the function that it counted is gone.

**Cost.** Each save of such an optimizer walks its model. A module that the model has under two names goes by the first.
