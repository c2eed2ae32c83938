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
