# Lightning's "last" named a save that was lost

An independent tester found this.

**How it showed.** With `save_last="link"`, a job and its agent were killed just after a save. Each `fit(ckpt_path="last")` then raised `FileNotFoundError`, though two epochs were committed.

**Cause.** The pointer is written, the link moved and the older pointer removed before the save commits.

**Fix.** [The strategy resolves "last"](lightning-last-without-its-folder.md). If that names a step which the store lacks, it warns and takes the newest committed save in the callback's folder. If the run has no step at all, `fit` warns and begins anew.

**Test.** `test_last_passes_over_a_lost_save` in `tests/trainers/test_lightning_paths.py`.

**Cost.** The lost save's pointer stays, so the save that repeats it gets a versioned name.
