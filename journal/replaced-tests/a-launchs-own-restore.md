# The history checker's rule "rescue", and a launch's own restore

[A long run](../checks/faults-on-022a1c9a.md) reported twice that a launch's second restore got an earlier launch's commit, though its own snapshot was held and "its workers were gone". The rule was wrong, and nothing was lost.

| Seconds after one rank of four was killed | Launch 113 | Launch 152 |
|---|---|---|
| The snapshot is held | 1.0, step 4 | 1.1, step 16 |
| The other three begin the rollback that their program had drawn | 1.2 | 1.5 |
| It returns the last commit | 3.6 | 7.4, across a change of leader |
| The next launch to restore the latest step gets that snapshot, by the stamp in every word, with no warning | 36.0, after a lost catalog and a lost host | 9.2 |

The second promise gives a plain restore "the last step committed before the first of them asked". The fifth gives the snapshot to "the next launch", and says that a restore only reads.
A job that calls `restore` in the middle of its work is going back, perhaps from the very step in its snapshot. To hand it that snapshot whenever the leader has heard of a death would make the answer depend on a race. No warning is due, since nothing is given up.
The simulator's rule has always left a launch's own restores out. The history checker's began at the first rank's death and took in every restore.

| Rule | What became of it |
|---|---|
| "rescue" in `tests/history/check_snapshots.py` | It passes over a plain restore of the snapshot's own launch, which "latest" still judges, and goes on to the next restore. Before, it stopped at the first restore that missed the snapshot, so an excuse for that one hid the restart. A launch's own `"held"` is judged as before. |

Three new stories in `test_history_snapshots.py` hold the rule in place. Both records now pass it. `simulation/cases/test_own_restore.py` plays the story, with a dead rank or host and with or without a new leader.

## The second reader's verdict

Accepted. The promises give a launch's own plain restore the last commit, so the old rule was wrong. The new one excuses no loss, since the restart must still get the snapshot, and one of the stories fails if it does not.
[The independent checker](../checks/promises-checked-with-followers-and-combiners.md) has always judged a launch's own restore in this way.
