# A frozen average cost the weights their moments

An independent tester found it, while trying to break [the fix for renamed weights](masters-and-moments-stayed-behind-a-renamed-weight.md).

**How it showed.** An optimizer had all parameters of a module with `online` and a frozen `ema`. After `rename={"model.ema": "model.online"}`, no trained weight had moments. A swap of the two was refused if the optimizer lacked `ema`.

**Cause.** Every member of a saved group counted as a source, with or without a state.

**Fix.** A weight that is read from one without a state keeps that of its own name. It does not if a trained weight takes that state along, since the two would share its tensors.

**Test.** `test_so_does_a_frozen_one_within_the_model` in `tests/integration/torch/test_renamed_weights.py`.

**Cost.** None.
