# An older checkpoint's lone array of extra state comes back as a tensor

A tester of the fixes to programs found this. **It is open,** and only for checkpoints from before [the mark for such arrays](extra-state-ignores-restore-options.md).

**How it shows.** A module's extra state was one NumPy array, and the fresh module's is None. `set_extra_state` gets a tensor with the same shape, dtype and values.

**Why no fix is possible.** Commit 9c4015d stored `np.arange(3)` and `torch.arange(3)` alike: one name, the dtype "int64", one shape and the same bytes. The fresh module has None in both programs. So the restore has the same input in both, and must be wrong in one unless it refuses both. We checked this by saving both with that commit: the layouts, fingerprints and bytes that the workers handed over were equal.
We give a tensor, since PyTorch's own formats and Transformer Engine keep tensors there. Refusing, or warning, would strike all of those, because a lone tensor has no mark even now.

**Way round.** Start the module with an array of any shape.

**Test.** `test_an_older_checkpoint_s_lone_array_of_extra_state_stays_an_array` in `tests/integration/torch/test_torch_resuming.py` is expected to fail.
