# A restore overwrote a constant that a fresh object referred to

An independent tester found this.

**How it showed.** A fresh object had `hidden = start`, where `start` was a constant outside the state, and its `load_state_dict` set the attribute. After the restore `start` held the saved hidden state. With `torch.load` the job was exact.

**Cause.** An object's tensors are filled in place, since one that was written for DCP loads only its plain values.

**It is open.** One fix was built and taken back.

That fix kept the old bytes of such tensors on the host, asked the object for its state again after loading, and gave the old bytes back to each tensor that the object had replaced. It passed the first case and 671 other tests. An independent tester then found five ways in which it broke programs that had worked, three of them in silence:

- The second `state_dict()` began the pass of a loader within the object, before the program had set its epoch.
- It changed the state of an object that draws a seed there, and raised in one that loads lazily.
- It hung where only some ranks of a collective made it.
- Master weights that began as aliases of the parameters were replaced and then copied into the model. That write has the same bytes as the restore's own, and `.data`, DTensors and NumPy hide it from the version counter. So the random first weights came back.
- The host held a second copy of a model that the object kept in a dict.

Five forms of the bug also remained. So nothing may be undone after loading, and no object may be asked again.

What is left to try is the other order: to fill only the copies, and after loading to fill just those tensors whose copies the loading code has neither read nor kept. That is exact for every object that works with `torch.load`. It would break an object for DCP that derives something from its own tensors while it loads, unless that read is seen too.

**Test.** `test_a_constant_that_a_fresh_object_starts_from_keeps_its_value` in `tests/integration/torch/test_own_loading.py` is expected to fail. The test after it guards against the failed fix.
