# A rank that was 64 restores ahead took away the pins of the others

**How it showed.** The review of 9c4015d loaded 80 tensors with one `restore` each on two ranks, with no barrier. The slower rank got `PinExpiredError` after 44 s.

**Cause.** A launch keeps 64 pins, and the oldest made room for the next.

**Fix.** Two pins in a row with the same answer are folded into one (`Pin.repeats`) before any is dropped. Holding the fast rank back would have hung programs in which one rank restores alone.

**Test.** `tests/simulation/cases/test_fast_ranks.py`.

**Cost.** A pin has a new optional field in the unreleased format 3, which `test_record_format.py` now counts. A host that comes to a folded restore reads from the nodes without its peers, and sends no trace of it.

**Different answers.** A rank that evaluated 65 different steps still took the oldest pin. The bound was low so that a rank which restores alone cannot keep every retired checkpoint. That has its own bound of 64 now, and a launch keeps 1,024 pins in all. At that many, its record and each view that its hosts get have about 250 kB.

**What is still open.** A rank that is ahead by more than 1,024 changes of answer, or by more than 64 checkpoints that have been retired since, still takes the oldest pin. Some bound must stay, or a rank that restores alone would fill the record and the disks. `tests/unit/test_pin_bounds.py` has the expected failure.
