# After an upgrade, a Lightning hook undid a conversion that was never made

An independent tester found this.

**How it showed.** A module's hooks transposed a weight at each save and back at each load. A run of the last release resumed with no error, and ended with weights that were off by 0.77. No release had this bug.

**Cause.** That release gave the hooks an empty `state_dict` and stored the module's own weights. [The fix for that](lightning-hooks-get-no-weights.md) handed those to `on_load_checkpoint` too.

**Fix.** A step without the new table of paths is loaded as its release loaded it: the module gets the weights first, and the hooks see only what they had added.

**Test.** `no_hook_converts_the_weights_of_an_earlier_release` in `tests/trainers/test_lightning_loading.py`.

**Cost.** A hook still cannot read or change the weights in such a checkpoint.
