# Tests that kept the step of a held snapshot

`keep` now [waits for such a snapshot](../keep-and-snapshots.md). Two tests used it to bar one: `test_a_restart_that_gives_it_up_still_waits_for_the_commit_of_an_earlier_one` and
`test_agents_that_must_stop_do_not_wait_for_a_snapshot_that_would_replace_a_kept_step`. They now turn that wait off, since hosts that were given up can still return with a barred snapshot. Their assertions are unchanged.

## The second reader's verdict

Accepted. Both tests keep their assertions, and the wait that they turn off has three tests of its own. One of them has a new leader that has not heard the job's hosts.

A third test used `keep` in the same way, and had been missed: `test_snapshots_are_counted_apart_from_saves_and_their_failed_commits_with_them`. Its commits now fail because a file stands in place of the run's folder on each node. It compares the same counts.
