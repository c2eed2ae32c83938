# A sharded Lightning model resumed with weights that a hook had converted

A developer found this while looking for other cases of [a tester's find](lightning-upgrade-undoes-a-hook-that-never-ran.md).

**How it showed.** Under `ShardlineStrategy`, hooks negated the weights at a save and again at a load. The model loaded negated weights, with no error. No release had this bug.

**Cause.** `on_save_checkpoint` got the weights, but `on_load_checkpoint` still got an empty `state_dict`.

**Fix.** The load hook gets the weights that were filled in place, and what it replaces is copied into the model.

**Test.** `a_load_hook_undoes_the_save_hook_s_conversion` in `tests/trainers/test_lightning_loading.py`.

**Cost.** A load makes one more copy of each weight that a hook replaces.
