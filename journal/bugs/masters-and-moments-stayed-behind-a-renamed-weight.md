# Masters and moments did not follow a renamed weight

An independent tester found the first two cases, and the third was a known issue.

**How it showed.**

- Under DeepSpeed in bf16, `rename={"ema": "engine.module"}` filled the weights from the average and the masters from the old weights. The first step then went back in silence. In float32 the restore raised, and under stage 3 the old buffers came back too.
- With `{"model.aux": "model.head"}`, the head got the moments of the layer that it hid, depending on their order.
- If a module's loading code converts saved names, as `weight_norm`'s does, its optimizer's restore was refused, and `missing="skip"` dropped those moments.

**Cause.** A weight, its master and its moments are saved under different names, and each name was looked up by itself.

**Fix.** They follow the saved name that the weight is read from.

- `torch/matching.py` looks that name up among the saved groups first. A weight that was saved without moments, as an average is, keeps those of the one that it replaces. Refusing that would have stopped jobs that work today.
- `deepspeed/origins.py` extends the `rename` to masters and moments, and finds each weight's group and each rank's own buffers by it. A master that was not saved with its weight is made anew from it.
- A module's code runs only once all is read, but the moments must be asked for before. So `torch/conversions.py` pairs each weight that was not saved with the nearest spare entry of its shape, and then checks that the code has given it just that entry. If not, the restore is refused as before, or with `missing="skip"` that state begins afresh.

The test also showed that `missing="skip"` kept a hook from converting, if that acts only on an absent key. Such a key is now put back only after the hook.

**Test.** `tests/integration/torch/test_renamed_weights.py` and `tests/trainers/test_deepspeed_renames.py`.

**Cost.** A restore that renames a parameter reads the lists of all saved groups. Lightning's DDP strategy and DeepSpeed's engine load their modules apart from the optimizer, so there moments still do not follow a module's own conversion.
