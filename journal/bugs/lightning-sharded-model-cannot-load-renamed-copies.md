# A sharded Lightning model cannot load copies that a hook has renamed

A developer found this while fixing [renaming hooks](lightning-renaming-hooks-cannot-resume.md). It is open.

**How it shows.** Under `ShardlineStrategy`, `on_save_checkpoint` puts a copy of a weight under another key and drops its own. The saves commit, and a load raises. The last release resumed, since its hooks saw no weights.

**Cause.** A sharded model is filled in place before the hooks. A step notes a renamed weight only if that shares the model's memory, so nothing says where a copy belongs.

**Fix.** None was tried. A load would have to make sharded tensors for names that the model lacks.

**Test.** `test_a_sharded_model_s_hook_may_save_copies_under_other_names` in `tests/trainers/test_lightning_loading.py` is expected to fail.
