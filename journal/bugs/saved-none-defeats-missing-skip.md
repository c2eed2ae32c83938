# `missing="skip"` refused a module or a dict where None had been saved

A tester of the clients found this. Commit 9c4015d did not have it.

**How it showed.** A job saved `"ema": None`, and its restart had a module there. The restore raised in spite of the option.

**Cause.** Any plain value under the name was taken for a dict that DCP had saved whole.

**Fix.** With that option the restore first reads the value. Unless it is a dict, a list or an array, the entries are asked for by their own names, and reported as missing.

**Test.** `test_what_was_none_at_the_save_is_skipped_as_missing` and the test after it, in `tests/integration/torch/test_values_in_place_of_branches.py`.

**Cost.** Such a restore makes a small read before its main one, so its hosts do not share the reading of the main one.
