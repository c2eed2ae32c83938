# A sharded Lightning model could not resume if a hook had changed the keys

A developer found this while fixing [renaming hooks](lightning-renaming-hooks-cannot-resume.md), and an independent tester found three more forms.

**How it showed.** Under `ShardlineStrategy`, `on_save_checkpoint` dropped a frozen teacher, added a key, renamed a layer that had two names, or put copies under other keys. The saves committed, and the load raised. With copies and without `strict_loading`, the job went on from untrained weights. 2221d449 resumed in all four, since its hooks saw no weights.

**Cause.** A sharded model is filled in place before the hooks, by its own keys.

**Fix.** If the model could not be filled from what the hook has left, the step has the model's own weights, as it did in 2221d449.

**Test.** `test_a_sharded_model_s_hook_may_save_copies_under_other_names` in `tests/trainers/test_lightning_loading.py`.

**Cost.** Each save takes the module's `state_dict()` once more.
