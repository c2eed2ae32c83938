# Open: a job's calls fail while its run is being put back

Found by an independent tester.

**How it shows.** A run's folder is removed under a job, and a backup takes its place 5 s later. `commit` fails and `snapshot` raises `LaunchError` for some seconds. No commit of the backup is lost.

**Cause.** A store that lacks the run says that it was deleted, so the launch is told that it is forgotten.

**Why it is open.** Only a timer could tell this from a real deletion, of which a job should hear. Swapping the two folders with no gap works, and so does stopping the job first.

**Test.** `test_a_save_waits_for_a_run_that_is_being_put_back` in `tests/simulation/cases/test_stand_ins.py` is an expected failure.
