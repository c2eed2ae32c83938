# A rank that was 64 restores ahead took away the pins of the others

**How it showed.** The review of 9c4015d loaded 80 tensors with one `restore` each on two ranks, with no barrier. The slower rank got `PinExpiredError` after 44 s.

**Cause.** A launch keeps 64 pins, and the oldest made room for the next.

**Fix.** Two pins in a row with the same answer are folded into one (`Pin.repeats`) before any is dropped. Holding the fast rank back would have hung programs in which one rank restores alone.

**Test.** `tests/simulation/cases/test_fast_ranks.py`.

**Cost.** A pin has a new optional field in the unreleased format 3, which `test_record_format.py` now counts. A host that comes to a folded restore reads from the nodes without its peers, and sends no trace of it.

**What is still open.** A rank that is ahead by more than 64 *changes* of answer, as when it evaluates 65 different steps, still takes the oldest pin. Without a bound, a rank that restores alone would fill the record and pin every checkpoint. The same file has the expected failure.
