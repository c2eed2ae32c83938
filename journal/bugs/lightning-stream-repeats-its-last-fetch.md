# A stream that counts after it yields repeated its last fetch

A second reader of the tests found this, by running them on the release 2221d449.

**How it showed.** Such a stream in a `StatefulDataLoader` trained a batch twice after a resume within an epoch, where the release was exact. After a resume at an epoch's last batch, such a loader gave the next epoch one batch of four, where the release trained one extra batch.

**Cause.** Its state names the batch that it gave last. The release saved the state after Lightning's fetch ahead, which makes up for that, but costs a batch to a stream that counts first. The example in torchdata's README counts first, and the release's documents ask for neither kind. So neither state suits all sound programs. At an epoch's end, the rest of the saved pass was taken for the new epoch.

**Fix.** A save has marks of its last fetch. These are digests of the trained batch and what followed it, and of the streams' states before and after the fetch ahead. The resumed job leaves out its first fetch only if that has the same mark, and so is the same fetch. A pair that did not change is no mark, nor is a batch that an exception cut short, or the only batch of a pass. If a new epoch is due and the loaded pass has nothing left, a new pass begins.

Unlike [the guess that failed](../guessing-a-stream-s-place.md), this compares with what the saved job saw. It loads no second state and reads nothing early, so a stream that gives new batches is read as before.

**What was ruled out.** To try both states would load and read twice, which a stream may not survive. To drop batches until the one that was fetched ahead would lose rows of a stream that draws from its remaining rows at random. Neither was built.

**Still open.** A repeated part of a batch matches no mark, and a loader with a length has none. At an epoch's end only the batch tells, since a new pass of one batch may end in the same state. So a last batch that is random or cannot be read still costs most of an epoch, as does a save of an earlier release.

**Test.** `tests/trainers/test_lightning_streams.py`, and `test_a_stream_may_count_before_or_after_it_yields` in `tests/trainers/test_lightning_differential.py`.

**Cost.** With a loader that has a state and no length, each save takes the SHA-256 of up to two batches and two states. This was not timed.
