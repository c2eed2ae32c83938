# Made tensors came back on another parameter's mesh

An independent tester found this.

**How it showed.** From FSDP2 to FSDP2 over tensor parallelism, a numbered `optimizer.state_dict()` restored, and the first step raised for different meshes.

**Cause.** One held tensor stood for all that were saved with its shape and sharding, though those now lay differently.

**Fix.** A made tensor follows the held one whose key is in its name, or else the one at its place in the order.

**Test.** `test_made_tensors_lie_as_their_parameters_do_if_those_now_differ` in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** Nothing.

**A second fix.** That was not enough for an optimizer that has parameters of one shape in another order than the model, or only some of them. The restore now [finds the optimizer by its parameters' names](optimizer-without-its-model-gets-another-order.md), and each moment follows its own parameter. The same test shows it. Without such names, as in an earlier checkpoint, the order still decides.
