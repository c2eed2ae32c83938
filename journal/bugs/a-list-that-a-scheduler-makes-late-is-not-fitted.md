# A list that a scheduler makes at its first step gives groups the wrong rates

Found by an independent tester.

**How it showed.** A scheduler of the program's own made its list of scales at its first step. The restart froze the first layer, and each other group got the rate of the one before it, with no warning.

**Cause.** `Regrouping._own_list` in `torch/schedulers.py` takes a list for one by group only if the fresh scheduler has it too. Any other comes back as it was saved.

**Fix.** Such a list is refused too. So is one that has the saved number of groups as its length by chance, such as a short history, but only if that number has changed.

**Test.** `tests/integration/torch/test_changed_objects.py` failed before the fix.
