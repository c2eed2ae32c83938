# A scheduler's own list was cut to the number of parameter groups

An independent tester found this with a scheduler that has one peak rate for each stage of the training.

**How it showed.** On two ranks, with no change and no option, `max_lrs=[0.1, 0.01, 0.001]` came back as `[0.1]` in silence.

**Cause.** A restore puts a scheduler's lists together group by group. It took any scheduler's list for such a one if one of torch's schedulers has a list of that name.

**Fix.** It asks the object. A list goes by group only in an instance of the class of torch's that defines it so, and only if the fresh object's list is no longer than its groups.

**Test.** `test_a_list_that_only_has_the_name_of_one_by_group_stays_whole` in `tests/integration/torch/test_own_schedulers.py`.

**Cost.** A class of the program's own that keeps `min_lrs` by group is now treated like any other list of its own: if the groups change, it must have the right values already, or the restore is refused.
