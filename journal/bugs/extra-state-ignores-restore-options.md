# Extra state ignored the options of a restore

A tester of the fixes to programs found this, as `extra_state_ignores_restore_options`.

**How it showed.** `missing="skip"` dropped a new key without a report, `cast` and `resize` had no effect, and a lone NumPy array came back as a tensor where the fresh module had None. A list of tensors that was saved as `[]` could not be restored.

**Cause.** The room for extra state was made from the checkpoint alone, and a single leaf had no outline.

**Fix.** A tensor stays if the options let it take what was saved. With `missing="skip"` the new leaves are asked for, reported and kept. A lone array is saved with an outline, and a list gives way to a saved value as a dict does.

**Test.** `tests/integration/torch/test_torch_resuming.py::test_extra_state_obeys_the_options_and_keeps_its_kind`.

**Cost.** A lone array has one more small value. Older checkpoints lack it, so their lone array still comes back as a tensor if the fresh module has None. **That part is open,** since both were stored alike, and a test that is expected to fail shows it.
