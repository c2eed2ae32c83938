# A stale pointer stopped a resume

An independent tester found this.

**How it showed.** With an older `last.ckpt` in the folder, a `fit` from that path raised `FileNotFoundError`, though the store had the path's newest save. No release had this.

**Cause.** An older pointer decided even when its step was gone.

**Fix.** It then gives way to the table, with a warning that names both steps. "last" needs no rule of its own for that any more. A copy under another path still raises.

**Test.** `a_pointer_that_is_put_back_names_its_step` in `tests/trainers/test_lightning_paths.py`.

**Cost.** Whoever puts back a pointer to a removed step on purpose gets the newer weights and a warning.
