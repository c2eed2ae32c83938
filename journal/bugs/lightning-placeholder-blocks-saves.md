# The step that stands for a program's own saves blocked later ones

A reader of the code found this.

**How it showed.** A job that had [saved only its own files](lightning-begins-anew-over-own-saves.md) resumed from one with a `ModelCheckpoint`, and its saves were refused. No release had this.

**Cause.** The run had a step, which the job had not restored.

**Fix.** A `fit` from a file restores that step if it is the run's latest, since it holds no work.

**Test.** `test_a_job_with_only_its_own_saves_does_not_begin_anew` in `tests/trainers/test_lightning_paths.py`.

**Cost.** None is known.
