# Lightning began anew though the program had saved

A second reader of changed tests found this. 2221d449 did not have it.

**How it showed.** A job without a `ModelCheckpoint` saved under a path of its own. Started again with `ckpt_path="shardline"`, it trained from nothing and overwrote that file.

**Cause.** Such saves had become [Lightning's own files](../keeping-lightning-s-contract.md), so the run stayed empty.

**Fix.** If nothing else would save to the run, the first such save leaves a step without a state, from which `"shardline"` refuses to resume. A job that has a `ModelCheckpoint` or snapshots leaves none, since it must be able to begin again if it dies before their first save.

**Test.** `test_a_job_with_only_its_own_saves_does_not_begin_anew` in `tests/trainers/test_lightning_paths.py`.
