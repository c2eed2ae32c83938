# Tests that expected a fence or a save to end a snapshot

## Cases that asserted the loss

| File | Before | Now |
|---|---|---|
| `test_ended_adoptions.py`, three tests | The last commit, after a failed import or second Checkpointer | The newest held step |
| `test_late_commits.py`, the last test | The restored step 3, though step 4 was held | Step 4 |
| `test_two_writers.py`, the first test, and the test of adoption in `tests/integration/restore/test_held.py` | The restored step 2, though step 4 was held | Step 4 |
| `tests/unit/test_flights.py` | A save takes a replaced snapshot's arena | It is skipped until one is released |
| `test_taken_arenas.py`, the first test | The restored step 1 | Step 3, and the arena of step 1 is untouched |
| `test_snapshots_mended.py`, two tests of `flush` | A save takes the flushed snapshot's arena | One test: the save is skipped, and the flushed step commits |

## Checks that are stricter

- Both checkers demand a held snapshot behind a fence, until a newer launch has something in its place. The simulator's excuses for imports and replaced adoptions are gone.
- The history checker no longer excuses a snapshot whose arena a save took. The simulator checks each arena that is written against the messages that gave it back. That check may now be the first to catch the planted `snapshot-takes-a-kept-arena`.

## Checks that allow more, since the old form demanded the bug

- **A snapshot that was taken before a fence may commit behind it,** whether or not the newcomer has restored it. One that was taken later still may not, and none may after the newcomer's commit. In the history checker the rules "fence" and "latest" say just that, so the special rule of "order" is gone. Its story has become three. "Before" means before any rank of the newcomer had an outcome: with no servers, seed 81000013 holds a snapshot while the fence is being written.
- **A fence is a cause for committing a snapshot from before the job's last restore,** as the job's death is. Seed 81000007 with no servers showed that the check of timers lacked it.
- **A save may be skipped with one snapshot in flight,** if a replaced one is still kept. The simulator demands that none of the three arenas was given back. The history checker cannot see that, and goes by the snapshot in flight and the skip's reason.

## The verdicts of a second reader

The question was whether a history that breaks a promise can pass the new check and fail the old one. The rule for held snapshots makes one promise give way: that older launches commit nothing more once a new one saves. It must give way for the fenced job's newest held snapshot, until the newcomer holds or commits a step.

| Change | Can it? | Verdict |
|---|---|---|
| A commit behind a fence, in both checkers and in `docs/promises.md` | Yes | **Not accepted.** See below. [It has since been tightened.](snapshots-behind-a-fence.md) |
| The history checker's excuse for a replaced snapshot | Yes | It was listed as stricter. But a restart could lose a restored snapshot, if the heir's own was held at any later time. The old condition is back, with a story. |
| A fence as a cause of a commit | Yes | It excused a timer's commit too. Now it excuses only a rescue. |
| The simulator's `_replaced` | Yes | A copy of an earlier step excused the loss of a snapshot, and so did a commit that came during the restore and that nobody heard. Neither does now. |
| A skipped save, in the history checker | Yes | It believed the store's reason, even after one snapshot. Now the rank must have begun three that it has not heard to be skipped or failed. |
| A skipped save, in the simulator | No | Three arenas in use are the promised cause. It also allows a skip with nothing in flight after a failed mirror, which the list above omits. It does not ask why the leader keeps the third arena, so a late release passes. |
| The cases of arenas, `flush` and failed newcomers | No | They demand a newer step, or the promised skip. The deleted test of `flush` needed an overwritten arena. |
| The test of adoption in `test_held.py`, and the story "one that is held before a newer launch's" | Yes | They expect the commit that is described below. |

**The fence still allows more than it must.** A snapshot that nobody has restored may commit after the newcomer has heard `held`. It need not have been held, or be its job's newest. With the old rule put back from that moment on, seed 1 fails. A newcomer restores step 23 and holds step 25, and 0.1 s later the fenced job's step 27 becomes the run's latest commit. No bytes are lost. That check is not committed, since the store must change first. The rule would cover this history if a newer step meant a higher one, but no check compares the two steps.

No page mentioned that the planted bugs `save-skipped-for-snapshots`, `nothing-adopted` and `adopted-outlasts-a-newer-commit` were rewritten. Each plants its old fault in the new source, and must cause the same violations.
