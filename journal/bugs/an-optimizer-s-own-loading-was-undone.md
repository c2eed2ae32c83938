# A restore undid an optimizer's own loading code

An independent tester found this with an optimizer whose hooks store its momentum as int8 codes.

**How it showed.** After a plain resume the momentum was the raw codes, and the loss went to 517. After `torch.load` it was 0.37. Moments that a hook stored as float16 stayed so, which made SGD drift and AdamW raise. DeepSpeed's adapter and the split optimizers share the code.

**Cause.** Torch casts every entry to its parameter's dtype, which rounds float32 master weights. The restore took that back by putting the saved tensor in place of any entry whose dtype had changed, whoever had changed it.

**Fix.** `torch/uncasting.py` takes back only what it can show to be torch's cast alone. A last pre-hook sees that the entry reached torch in its saved dtype. The loaded entry has the parameter's dtype, and just the bytes that the cast gives. And the optimizer's `state_dict()` does not now return the saved bytes, as it would if it relied on the cast.

Comparing only the dtype of that `state_dict()` was tried first. It undoes a hook that only decodes an old form, and it rounds float32 moments that a hook passes through `float()`.

**Test.** `tests/integration/torch/test_converting_optimizers.py`, beside `load_state_dict` itself.

**Cost.** If some entry has another dtype than its parameter, a restore calls `state_dict()` once more, and casts and compares each such entry once or twice. Other optimizers pay only for a walk of their entries.
