# A loader was asked for its state before its first batch

An independent tester found this.

**How it showed.** A new `fit` raised `AttributeError` if a loader without a length set its position only in its generator. No release had this.

**Cause.** The fetcher took the states before every fetch, and so before the first.

**Fix.** It takes them only once a batch has been fetched ahead. A job that has trained on nothing loads no state into a `StatefulDataLoader`.

**Test.** `test_no_state_is_asked_for_before_the_first_batch` and the test after it in `tests/trainers/test_lightning_differential.py`.

**Cost.** A save between a later pass's first fetch and its first batch has the state after that fetch, as Lightning's files do.
