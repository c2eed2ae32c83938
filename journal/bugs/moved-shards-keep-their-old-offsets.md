# Shards that had moved were saved at their old offsets

An independent tester found this.

**How it showed.** A rank took its experts' offsets from the items of a tensor, and changed that tensor in place between two saves. The second save committed and passed `verify`, with each expert in another's place.

**Cause.** A save keeps its boxes, to see at the next one whether its plan still fits. A box held the program's own objects, and an item of a tensor is a view. So the old box changed too, and still equalled the new one.

**Fix.** Every number becomes an `int` as its box is made. The other things that are kept between saves were read for the same mistake: the scalars' names, the tree's evidence, the tensors' signatures, an optimizer's names and the patterns. They hold copies or immutable values. [The names of DDP's buffers](a-name-stays-exempt-after-its-buffer-has-gone.md) had a like fault.

**Test.** `tests/integration/save/test_moved_shards.py`.

**Cost.** A save converts the numbers of each `Shard` that the program has made.
