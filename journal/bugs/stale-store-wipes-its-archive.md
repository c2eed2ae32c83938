# A store that was put back deleted its archive's later steps

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester brought a store back from a backup at step 10, while its archive had 100, 200 and 300. The usual job started with no warning, and three commits later the archive had 11, 12 and 13.

**Cause.** The archive compared only the run's first checkpoint, which every older state of the run shares. It took any lower step for a rewind.

**Fix.** [A run remembers which checkpoints it has had](../descent.md), and an archive takes a step only from a run that has had its latest. A latest step that `rm --lost` gives up no longer counts as had, since the archive may hold its only copy.

**Test.** `test_a_store_that_is_put_back_is_refused_until_it_has_the_archive_s_latest` in `tests/integration/hosted/test_archive.py`, `tests/unit/test_ancestry.py` and `tests/simulation/test_travels.py`.

**Cost.** Up to 3 kB in a run's record, and about 17 bytes for each checkpoint.
