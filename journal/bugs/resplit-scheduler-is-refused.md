# A scheduler was refused on another number of stages

An independent tester found this in [an earlier fix](scheduler-does-not-fit-a-new-split.md). No release had it.

**How it showed.** A pipeline with a group for each layer, all of one rate, went from two stages to three. `StepLR`, `OneCycleLR` and `CosineAnnealingLR` were refused, though 2221d449 had resumed them exactly.

**Cause.** Each stage numbers its own groups, so nothing says which item of a scheduler's list is a group's. The restore asked for that even where it did not matter.

**Fix.** If all items are equal, in the lists of all stages that had the rank's layers, each group gets that item. Otherwise the base rates and the last rates come from the optimizer's saved groups, unless the program has changed the base rates. Any other list is still refused.

**Test.** `test_a_scheduler_follows_its_groups_to_another_split_of_the_stages` in `tests/integration/torch/test_new_splits.py`.

**Cost.** On another layout, a restore reads each group's rate once more.
