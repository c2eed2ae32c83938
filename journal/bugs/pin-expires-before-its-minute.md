# A restore gave its silent ranks up before their minute

**How it showed.** In a run of the history checker (`--seed 41000001 --catalogs domains-sqlite --low-limits`), a rank got `PinExpiredError` 22 s after a change of leader. Its fellows had been killed, but they might only have been slow.

**The cause.** [A new leader waits for a launch's unheard ranks](undone-pin-gives-ranks-different-steps.md) for 10 s, or for a minute if another job has committed. It chose between the two before the pin's write, which can queue behind that very commit.
The write then found the restore in doubt, and expired it at once. That fix had brought this in.

**The fix.** If the write finds the restore in doubt before the minute is over, it changes nothing, and the restore waits on.

**The test** is `test_they_also_get_their_minute_if_the_commit_is_being_written_as_the_restore_is_asked_for` in `tests/simulation/cases/test_one_answer.py`.

**The history checker** did not know of that minute, so it would have failed now and then for a wait and an error that are documented. It now allows both, but only to a launch that has lost a rank, after a fault that can change the leader,
if the run may have changed since. It allows the timeout until 80 s after that fault, and `PinExpiredError` only from a minute after both it and the launch began. The record that failed still fails.

**What it costs.** Such a restore waits for the whole minute.
