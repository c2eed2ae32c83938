# Moments in a dict do not follow a `rename`

An independent tester found it, while trying to break [the fix for renamed weights](masters-and-moments-stayed-behind-a-renamed-weight.md).

**How it showed.** Two layers were swapped, and kept the moments of their old names in silence. Release 0.2.0 does the same. This is still open.

**To repeat it.** Put `optimizer.state_dict()` or the result of `get_optimizer_state_dict` in the state, and restore with `rename={"model.0": "model.1", "model.1": "model.0"}`. With the optimizer itself in the state, the moments follow.

**Cause.** A dict does not show which parameters its keys stand for.

**Likely rule.** Find the model for torch's names as `torch/matching.py` does, and extend the `rename` to the state. A numbered dict needs the saved order of parameters, or must be refused.

**Test.** `test_so_do_those_in_a_dict` in `tests/integration/torch/test_renamed_weights.py`, an expected failure.
