# The simulator counts a run's records while they are being deleted

The simulator found it, in seed 100001801 of 68592f9c with no servers. The fault is in the check, and it is still open.

**How it showed.** The ending `resumes` failed with "the run has 14 records", where it allows 12 and the origin.

**Cause.** The job's last commit wrote the twelfth record at 167.870 s, which began the deletion of the oldest. The end of its launch wrote the thirteenth at 167.946 s. The check counted at 167.962 s. The deletion ended at 168.014 s, and left six. A real worker's `close` waits for that deletion, through `AwaitEnd`. A simulated worker exits without asking.

**What would fix it.** Count the records once the run's coordinator is tidy, with the same limit. The check has not been changed.

**Test.** On that commit, `PYTHONPATH=tests python -m simulation replay 100001801 --aftermath 'no servers'`.
