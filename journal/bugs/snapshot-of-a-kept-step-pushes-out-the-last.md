# A snapshot of a kept step was held, and pushed out the last one that could commit

Found by a tester of the core (`kept_step_pushes_out_held_snapshot`).

**How it showed.** An operator rewound a run to step 100 and kept step 150. The job took a snapshot at every step, and died at 150. The restart resumed from 100, and warned.
In another run, the restart gave such a snapshot up while a flush was still committing an earlier one, and did not wait for that either.

**Cause.** The leader asked whether the step may be replaced only when it opened a commit. So the snapshot was held, and the one before it was released. And a restart that had given one snapshot up waited for no other.

**Fix.** The leader also asks before a snapshot counts as whole, so it fails as a save of that step does, and the job goes on. A restart that gives a snapshot up for its kept step still waits for an earlier one that is being committed.

**Tests.** `tests/simulation/cases/test_snapshots_of_kept_steps.py` has one for each half.

**Replaced check.** `test_agents_that_must_stop_do_not_wait_for_a_snapshot_that_would_replace_a_kept_step` needs a whole snapshot of a kept step. It now keeps the step just after the snapshot is held, and not just before, and demands the same.

**Cost.** `keep --undo` no longer lets such a snapshot commit after all. A `keep` of the very step of the newest held snapshot still bars that snapshot until it is undone, as the operator has asked, and the earlier ones are gone by then.
