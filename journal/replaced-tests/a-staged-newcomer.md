# Two expected failures that changed with their fixes

**`test_a_rollback_does_not_get_the_snapshot_of_the_replaced_job[True-False]`** expected that a staged snapshot ends the old job's held one with nothing committed. That would break the fifth promise if the newcomer's host were lost. `test_a_staged_snapshot_replaces_a_held_one_by_its_commit_for_which_a_rollback_waits` takes its place. It still demands that the old step is neither restored nor committed, and that its memory is freed. The rollback now gets the newcomer's own step. A second test loses the newcomer's host.

**`test_a_new_leader_admits_a_late_rank_of_a_very_large_launch`** passes unchanged, now that [hosts stay until a launch's end is recorded](../bugs/a-pin-outlasts-its-reader-across-a-failover.md). A new case, in which the other ranks' agent has gone too, is expected to fail.

## The verdict of a second reader

No history that breaks a promise passes these checks and fails the old ones. Both were expected failures. The rollback may get only the newcomer's own committed step, the list of commits is exact, and the two cases that passed before are unchanged.
