# The simulator counts a run's records while they are being deleted

The simulator found it, in seed 100001801 of 68592f9c with no servers. The fault is in the check.

**How it showed.** The ending `resumes` failed with "the run has 14 records", where it allows 12 and the origin.

**Cause.** The job's last commit wrote the twelfth record at 167.870 s, which began the deletion of the oldest. The end of its launch wrote the thirteenth at 167.946 s. The check counted at 167.962 s. The deletion ended at 168.014 s, and left six. A real worker's `close` waits for that deletion, through `AwaitEnd`. A simulated worker exits without asking.

**Replacement.** It counts the records once no living coordinator has a deletion under way, with the same limit and within the same 10 s. The seed passes with it, and the planted bug `garbage-stays` is still caught. The same commit makes a check in `test_old_catalogs.py` demand `None` where step 0 also passed.

**Test.** On that commit, `PYTHONPATH=tests python -m simulation replay 100001801 --aftermath 'no servers'`.

## The verdict of a second reader

**No broken promise can pass,** provided that a real `close` waits for those deletions, which the reader did not check. It does, for a limited time, in `RunCoordinator._await_end`. The only history that newly passes has records that are deleted within the 10 s. This was judged by reading, with only a part of the list of promises at hand.
