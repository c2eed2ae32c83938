# `rm --lost` ended a held snapshot

An independent tester found this, on real processes.

**How it showed.** In a folder, the latest commit, 20, had lost its files. The job held 30, and died while its agents were paused. After `rm 20 --lost` the agents came back, and the restart got step 10 with no warning.

**Cause.** Removing the latest step fences every launch, as a rewind does. It was refused only for a launch that showed signs of life.

**Fix.** It is refused while the record says that some launch may have a snapshot. After `flush` the lost step is no longer the latest, so its removal fences nobody. `rewind` gives the snapshot up on purpose.

**Test.** `test_giving_up_the_latest_step_as_lost_ends_no_held_snapshot` in `tests/simulation/cases/test_removal_beside_snapshots.py`.

**Cost.** If a job that took snapshots is gone with its agents, the operator must rewind to an intact step first. The error says so.
