# A scheduler loses the keys that only its stage saved

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

Found by an independent tester.

**How it showed.** On the ranks that saved them, one stage also restored a tensor that only the other had saved. Its scheduler came back without an attribute that it had gained in training. A `MultiStepLR` that was built with other milestones than the saved ones came back with none, or with the other stage's if it was built with those. Without that tensor, both were restored. The warning of entries that have no place counts the lost ones, but names an entry of the other stage's optimizer, as it does when nothing is lost. The release does the same.

**Cause.** A rank that reads a name of other ranks gets the trees of all ranks. `Rebuilder._items` in `state/rebuilding.py` then gives a key that only some saved to the ranks that already have it, whatever their role. The manual says so of another layout, but here no layer has moved. The milestones of a `MultiStepLR` are the keys of a `Counter`.

**Test.** See `test_a_stage_keeps_an_attribute_of_its_scheduler_though_it_reads_another_s_tensor` and `test_a_stage_keeps_its_milestones_though_it_reads_another_s_tensor` in `tests/integration/torch/test_mistaken_schedules.py`.

This is open.
