# A copy of a kept step barred a held snapshot

An independent tester found this, on real processes.

**How it showed.** A job had gone back from 30 to 10 without `rewind`, and held a new 20. An operator copied the old, kept 20 back from another store. The job died, its snapshot was refused, and the restart got the abandoned 30.

**Cause.** A copy [brings its `keep`](a-copy-loses-its-marks.md), but did not make [the check that `keep` makes](../keep-and-snapshots.md).

**Fix.** A copy that would make a step kept asks the same question of the coordinator's launches, and is refused if one holds a snapshot of that step, or may. A second tester showed that this missed a copy into a folder from a machine that cannot reach the job, whose coordinator has none of its launches. Such a copy now follows [the rule of `keep` from afar](keep-from-afar-costs-a-snapshot.md), and shares the gap that is left there.

**Test.** `test_a_copy_of_a_kept_step_does_not_bar_a_held_snapshot_of_that_step` in `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`. The test after it shows the copy from afar.

**Cost.** Such a copy must be run again once the job has gone on.
