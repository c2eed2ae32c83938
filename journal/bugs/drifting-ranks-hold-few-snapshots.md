# Ranks that drift apart hold few snapshots

This is open. Ranks that never wait for each other drift apart, so few of their snapshots are whole.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With one of two ranks ten steps behind, 16 of 60 snapshots were held.

**Cause.** Each rank skips snapshots by itself while its arenas are in use, so the ranks stage different steps.

**Test.** `test_ranks_that_are_some_steps_apart_hold_snapshots` in `tests/simulation/cases/test_needless_waits.py`, as a strict expected failure.
