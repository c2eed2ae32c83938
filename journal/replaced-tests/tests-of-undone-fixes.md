# Tests that went with fixes that were undone

Three fixes were taken back: those of [an overwritten constant](../bugs/restore-overwrites-a-constant.md), of [a stream's place](../guessing-a-stream-s-place.md) and of [commits between frequent restores](../bugs/restores-stop-the-commits.md). Some of their tests became expected failures, and others were deleted.

## The verdict of a second reader

**Yes for the deleted ones, which are back.**

- Ten cases in `test_own_loading.py` had gone, among them the only one of an optimizer. The case of a tuple passes, and nine are strict expected failures.
- Nine cases in `test_lightning_differential.py` had gone. The stream that begins each epoch anew passes. The eight with four stops are strict expected failures, and one of them raises, which no known issue had said.
- `test_a_state_without_the_place_costs_no_batch` stays deleted, since the function that it called is gone.

**The expected failures keep their workloads and their conditions,** and each has its line among the known issues. They let a broken promise pass CI, as every open bug does. Two of them pass on 2221d449, so those bugs are regressions: the stream that counts afterwards and stops once, and the stream with a length whose epoch a hook sets.
