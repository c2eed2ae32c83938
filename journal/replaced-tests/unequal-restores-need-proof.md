# Unequal restores need proof

Four tests had one rank make an extra restore. All ranks then saved one step, and no rank made another call until every rank had heard that the save had failed.
Up to there, a sound job whose other ranks are [slow to follow a rollback](../bugs/a-slow-rank-is-blamed-for-a-rollback.md) makes the same calls, and the save of its quick rank must stay open. So the tests demanded that bug.

| Test | Change |
|---|---|
| `test_a_restore_that_is_refused_for_its_arguments_counts_too` | The rank that is behind makes its second call before the test awaits the other's outcome. |
| `test_snapshots_after_different_numbers_of_restores_stop_the_job` | The same. |
| `test_after_one_rank_has_restored_again_the_second_save_raises_on_all_and_names_it` | The ranks do not wait for each other. |
| `test_a_new_leader_tells_all_ranks_at_once_that_their_restores_do_differ` | The same. |

Each still demands, within the same time, that the second call raises on every rank and names the counts. They no longer demand an early failure for ranks that wait for each other.
`test_ranks_that_wait_for_the_one_that_has_restored_again_are_stopped_at_its_deadline` keeps that program, and demands that it ends at `save_deadline` with the counts in every rank's error.
