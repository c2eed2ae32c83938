# A restore overwrote a constant that a fresh object referred to

This is now [a limit that DCP has too](../as-with-pytorch-s-files.md), and it is fixed for NumPy arrays.

An independent tester found this.

**How it showed.** A fresh object had `hidden = start`, where `start` was a constant outside the state, and its `load_state_dict` set the attribute. After the restore `start` held the saved hidden state. With `torch.load` the job was exact.

**Cause.** An object's tensors are filled in place, since one that was written for DCP loads only its plain values.

**It is open.** Two fixes were built and taken back.

The first kept the old bytes of such tensors on the host, asked the object for its state again after loading, and gave the old bytes back to each tensor that the object had replaced. It passed the first case and 671 other tests. An independent tester then found five ways in which it broke programs that had worked, three of them in silence:

- The second `state_dict()` began the pass of a loader within the object, before the program had set its epoch.
- It changed the state of an object that draws a seed there, and raised in one that loads lazily.
- It hung where only some ranks of a collective made it.
- Master weights that began as aliases of the parameters were replaced and then copied into the model. That write has the same bytes as the restore's own, and `.data`, DTensors and NumPy hide it from the version counter. So the random first weights came back.
- The host held a second copy of a model that the object kept in a dict.

Five forms of the bug also remained. So nothing may be undone after loading, and no object may be asked again.

The second was commit 74b4457a, with `torch/originals.py` and `torch/attributes.py`. It read into the copy that the object was going to get. It filled the original when loading code first used that, which a `TorchFunctionMode` saw, or when the object had loaded. It left the original alone if the object had replaced it by then, and gave new tensors to an optimizer whose state began as some module's weights. An independent tester found four programs that it broke, three of them in silence:

- A meter loaded its NumPy array and cleared it. The array then had its fresh checksum, passed for untouched, and got the saved values afterwards.
- An object gave its own tensor to `Generator.set_state`, which no mode sees, so the generator got the fresh state. No mode sees NumPy's reads either.
- A loop kept a tensor that its object loaded by assignment, and went on with the fresh values.
- `copy.deepcopy` of 1,700 tensors took 15 s in place of under 1 s, since the mode walked the memo at each call.

**Why no rule can be right.** Take an object whose `state_dict` returns `{"x": self.x}`, and whose `load_state_dict` does `self.x = state["x"]`. Two programs make `x = torch.zeros(2)`, give it to such an object, and restore that.

- In the first, `x` is a constant to which the hidden state is reset after each sequence. It must stay zero.
- In the second, `x` is a running total to which the loop adds in place, and the object only carries it to the checkpoint. It must get the saved values, as it does under DCP and in every release so far.

Their checkpoints, their objects and all their calls are the same until the restore has returned. So any rule gives one of them wrong values, and a refusal stops both. We keep what DCP does, and the first program must give its object a clone.

**Test.** `test_a_constant_that_a_fresh_object_starts_from_keeps_its_value` in `tests/integration/torch/test_own_loading.py` is the first program, and is expected to fail. `test_a_tensor_that_the_loop_shares_with_an_object_is_filled_though_the_object_replaces_it` is the second. The other tests after the first guard against the two failed fixes.

## The verdict of a second reader on the second fix

That fix had left open a constant that is read before it is replaced. **Its proof holds only for the bytes at that read.** It does not show that the result must be wrong in silence. Once the object has loaded, the restore knows that it has filled a tensor which the object then replaced. It could name that entry in a warning, or raise if something else still refers to the tensor.
Nor does it cover a tensor that requires a gradient or that NumPy has seen, since those are filled before any read. The same test after loading could be tried for them.

That test after loading has not been built. It would warn or raise in both programs above, and the second of those is sound.
