# A reader that had once hung up stayed marked as ended, and was forgotten

Found by a tester of [the fix that records a reader's end](closed-launches-pile-up.md), which caused it (`reader_that_hung_up_once_is_forgotten`).

**How it showed.** An evaluator had no descriptor for 70 s, and then restored as ever. After 70 other readers and a change of leader, each of its calls raised `LaunchError`.

**Cause.** The leader wrote a reader's `has_ended` only while all its workers were gone, so it could set the mark but never clear it. It also took a worker that had hung up for one that had gone.

**Fix.** The mark is cleared when a worker is back. It is not set while some worker has only hung up, so that reader counts as silent.

**Test.** `test_an_evaluator_that_has_hung_up_is_not_forgotten` in `tests/simulation/cases/test_hanging_up.py`.

**Cost.** A reader that dies after it has hung up takes one of the record's 64 places for silent readers.
