# A restore overwrote a constant that a fresh object referred to

An independent tester found this.

**How it showed.** A fresh object had `hidden = start`, where `start` was a constant outside the state, and its `load_state_dict` set the attribute. After the restore `start` held the saved hidden state. With `torch.load` the job was exact.

**Cause.** An object's tensors are filled in place, since one that was written for DCP loads only its plain values.

**The first fix was taken back.**

That fix kept the old bytes of such tensors on the host, asked the object for its state again after loading, and gave the old bytes back to each tensor that the object had replaced. It passed the first case and 671 other tests. An independent tester then found five ways in which it broke programs that had worked, three of them in silence:

- The second `state_dict()` began the pass of a loader within the object, before the program had set its epoch.
- It changed the state of an object that draws a seed there, and raised in one that loads lazily.
- It hung where only some ranks of a collective made it.
- Master weights that began as aliases of the parameters were replaced and then copied into the model. That write has the same bytes as the restore's own, and `.data`, DTensors and NumPy hide it from the version counter. So the random first weights came back.
- The host held a second copy of a model that the object kept in a dict.

Five forms of the bug also remained. So nothing may be undone after loading, and no object may be asked again.

**Fix.** The order is now the other one (`torch/originals.py`). The restore reads into the copy that the object was going to get anyway. It fills the original when any loading code first uses that, which a `TorchFunctionMode` sees, or when its object has loaded. It leaves the original alone if an attribute that held it has new memory by then.
Asking whether the copy was read or kept would not do, since an object for DCP may check its copy or keep the whole dict.

These are filled at once, as before: what any module or optimizer of the process saves, a tensor that requires a gradient or that NumPy has seen, the data of a `Shard`, and one that is not found among the object's attributes.
An optimizer whose state began as some module's weights gets new tensors.

**Still open.** Loading code that reads the constant's bytes before it replaces its reference still overwrites it. Up to that read, it has done just what an object for DCP does that derives something from its own tensor, and the two need different bytes there.

**Test.** `test_a_constant_that_a_fresh_object_starts_from_keeps_its_value` and those after it, in `tests/integration/torch/test_own_loading.py`. The last is expected to fail.

**Cost.** A restore of such an object, or into an optimizer whose state shares memory, searches the process for modules. Nothing more is copied. An object can no longer count on a tensor being filled that it replaces, nor on its NumPy arrays being filled before it loads.

## The verdict of a second reader

**The proof holds only for the bytes at that read.** It does not show that the result must be wrong in silence. Once the object has loaded, the restore knows that it has filled a tensor which the object then replaced. It could name that entry in a warning, or raise if something else still refers to the tensor.
Nor does it cover a tensor that requires a gradient or that NumPy has seen, since those are filled before any read. The same test after loading could be tried for them.
