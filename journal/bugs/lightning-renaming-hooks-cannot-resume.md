# A Lightning run whose hooks renamed the weights could not resume

An independent tester found this.

**How it showed.** `on_save_checkpoint` changed a prefix of the keys, or took out `_orig_mod`, and `on_load_checkpoint` put it back. The saves committed, and each resume raised. No release had this bug.

**Cause.** [Once hooks saw the weights](lightning-hooks-get-no-weights.md), a load gave them keys with the module's wrappers, so they added `_orig_mod` a second time. The optimizers' moments were saved under the hook's names, and looked for under the module's.

**Fix.** Each step notes which keys had wrappers, and which tensors a hook has moved to another name. Hooks get the keys that they left, and the present wrappers are added after them. The moments, and a sharded model's weights, are found through the note.

**Test.** `test_hooks_may_rename_the_weights` in `tests/trainers/test_lightning_loading.py`. In one of its cases two layers exchange their names.

**Cost.** Each save and snapshot walks the module's tensors once more. That was not timed.
