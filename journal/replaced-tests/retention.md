# Tests that a lower retention changes

The new rule is that a checkpoint also keeps [the retention that it was committed under](../earlier-retention.md).

| Test or rule | Change |
|---|---|
| `test_a_launch_follows_each_option_that_it_does_not_name`, `test_a_job_that_crashes_in_a_loop_neither_retires_an_ordinary_commit_nor_fills_the_store` | They lower `keep_last`. Their exact lists of steps now have those that the earlier value keeps. |
| The simulator's bound on rescued commits | It goes by the largest `keep_last` that some checkpoint is under, and not by the present one. |
| The simulator's `why_retention_is_wrong` | It is stricter: a checkpoint's own `keep_last` must let it go too. |
