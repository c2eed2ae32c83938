# A loader that counts after it yields repeated a batch

An independent tester found this.

**How it showed.** A loader without a length that counts a batch after its `yield` trained one batch twice at a resume. No release had this.

**Cause.** Its state lags by one batch, which Lightning's fetch ahead makes up for. The checkpoint had the state from before that fetch.

**Fix.** Only torchdata's loaders get the earlier state. Such a stream inside a `StatefulDataLoader` needed [a fix of its own](lightning-stream-repeats-its-last-fetch.md).

**Test.** `test_a_loader_s_own_state_is_saved_as_lightning_takes_it` in `tests/trainers/test_lightning_differential.py`.

**Cost.** A loader of the program's own that has no length and counts first loses a batch at a resume, as it does with Lightning's files.

An attempt to suit both kinds [failed](../guessing-a-stream-s-place.md).
