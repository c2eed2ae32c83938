# A scheduler's own list is not fitted to fewer groups

Found by an independent tester.

**How it showed.** A subclass of `LRScheduler` had a list with a scale for each parameter group, and all groups had one base rate. The restart froze the first layer, and so had one group less. Each group then trained with the rate of the group before it, and nothing warned. With the release, the first step of the scheduler raises `ValueError`.

**Cause.** `Regrouping.apply` in `torch/schedulers.py` fits `base_lrs` and `_last_lr` of every subclass, and leaves the lists that it does not know as they were saved. The scheduler then returns the right number of rates, so the check of their number in PyTorch no longer stops the job.

**Fix.** A list, tuple or array of the scheduler whose length has changed from the saved number of groups to the present one is taken for one by group. If the program has already given each group its saved value there, it stays. Otherwise the restore is refused, since to fit a list of unknown meaning would be a guess.

**Test.** `tests/integration/torch/test_own_schedulers.py` failed before the fix.
