# Tests that kept the step of a held snapshot

`keep` now [waits for such a snapshot](../keep-and-snapshots.md). Two tests used it to bar one: `test_a_restart_that_gives_it_up_still_waits_for_the_commit_of_an_earlier_one` and
`test_agents_that_must_stop_do_not_wait_for_a_snapshot_that_would_replace_a_kept_step`. They now turn that wait off, since hosts that were given up can still return with a barred snapshot. Their assertions are unchanged.
