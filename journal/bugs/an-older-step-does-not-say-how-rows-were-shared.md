# An older step does not say how many replicas shared a loader's rows

> **Replaced in part.** This is now [a limit that DCP has too](../as-with-pytorch-s-files.md), and no longer an open bug.

Found by an independent tester.

**How it showed.** 2221d449 saved a `StatefulDataLoader` on two tensor-parallel ranks. A job with two replicas of two ranks resumed it, and got the count of rows unchanged, with no warning.

**Cause.** Only this release saves the sampler's number of replicas. Without it, `fit_place` can go only by the world size, which says nothing of a sampler over part of the ranks.

**Why it is not fixed.** The step lacks the number, so the only safe answer is a refusal. That would also refuse every unchanged job with tensor parallelism at its upgrade.

**Test.** `test_a_loader_goes_on_at_its_row_when_replicas_become_tensor_parallel` in `tests/trainers/test_resized_loaders.py`.

This is open.
