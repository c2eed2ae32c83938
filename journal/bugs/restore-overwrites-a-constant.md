# A restore overwrote a constant that a fresh object referred to

An independent tester found this.

**How it showed.** A fresh object had `hidden = start`, where `start` was a constant outside the state, and its `load_state_dict` set the attribute. After the restore `start` held the saved hidden state. With `torch.load` the job was exact.

**Cause.** An object's tensors are filled in place, since one that was written for DCP loads only its plain values.

**Fix.** The restore keeps the old bytes, and asks the object for its state again after loading. A tensor gets its bytes back if another lasting tensor has taken its place, no entry of the state still has its memory, and the loading code has not written to it. A restore that raises puts all of them back.

Two other designs were thought through and dropped. To fill only copies, and afterwards the tensors that the object has ignored, breaks an object for DCP that derives something from its tensors while it loads. To load a second time breaks loading code that appends or pops.

Three cases remain. A loader is never asked again, since asking can change it. The weights of a module that the object itself holds get no copy, since that would be the whole model. And a write through `.data` to a tensor that the object then lets go of cannot be told from the restore's own, so it is undone.

**Test.** `test_a_constant_that_a_fresh_object_starts_from_keeps_its_value` and the four tests after it, in `tests/integration/torch/test_own_loading.py`.

**Cost.** For an object with loading code of its own, the host holds a copy of the tensors that are in none of its modules and optimizers, and `state_dict` is called once more.
