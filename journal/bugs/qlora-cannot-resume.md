# A model with layers of bitsandbytes could not resume

An independent tester found this.

**How it showed.** A QLoRA job committed its steps, and its restore raised "Unexpected key(s) in state_dict".

**Cause.** Such a layer has its scales in its `state_dict()`, and its own load does not know them.

**Fix.** A key is not unexpected if the module itself has it after the load, with the restored values.

**Test.** `tests/integration/torch/test_unknown_own_keys.py`, with a stand-in for the layer.

**Cost.** None is known.
