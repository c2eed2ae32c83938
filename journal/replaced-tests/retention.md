# Tests that a lower retention changes

The new rule is that a checkpoint also keeps [the retention that it was committed under](../earlier-retention.md).

| Test or rule | Change |
|---|---|
| `test_a_launch_follows_each_option_that_it_does_not_name`, `test_a_job_that_crashes_in_a_loop_neither_retires_an_ordinary_commit_nor_fills_the_store` | They lower `keep_last`. Their exact lists of steps now have those that the earlier value keeps. |
| `test_kept_steps_outlast_retention_later_launches_and_a_lost_catalog`, `test_overwrite_begins_a_run_again`, `test_after_a_rollback_from_200_to_100_a_commit_of_120_is_the_latest`, `test_full_disks_fail_the_save_and_retention_still_frees_them` | Their second launch lowered `keep_last` only to retire sooner. Now both launches have the same, and the lists are still exact. |
| The simulator's bound on rescued commits | It goes by the largest `keep_last` that some checkpoint is under, and not by the present one. |
| The simulator's `why_retention_is_wrong` | It is stricter: a checkpoint's own `keep_last` must let it go too. |

## The second reader's verdict

Accepted. Every list is still exact, and the new rule only keeps more. The looser bound on rescued commits is what the rule requires, and the simulator now also checks each checkpoint against its own `keep_last`.
