# A stream that counts after it yields repeated an item

An independent tester found this.

**How it showed.** A stream that counts an item after its `yield` trained it twice at a resume. 2221d449 did not, if each item was a whole batch. A loader of the program's own that counts first, or that wraps a `StatefulDataLoader`, lost a batch.

**Cause.** The first kind's state lags by one item, which Lightning's fetch ahead makes up for. The second kind's does not. So no moment for taking the state suits both.

**Fix.** Every loader's state is the one from just after the last trained batch. At the resume, a stream whose state stays as it was loaded for one item, and changes with the next, has given the trained item again, and that is dropped. In a `StatefulDataLoader` this happens before the items are batched, and so in its workers. A state that never changes drops nothing, nor does one from an earlier release or from plain Lightning.

**What failed.** Giving only torchdata's loaders the earlier state was wrong for one kind on each side.

**Test.** `test_a_stream_may_count_before_or_after_it_yields` and the test after it in `tests/trainers/test_lightning_differential.py`.

**Cost.** Every stateful loader without a length is asked for its state at each batch, and that is copied. This was not timed. A stream that counts afterwards still repeats its item if something else in its state changes with each item, such as a random generator.
