# A refused key no longer costs the snapshot

`test_a_bucket_that_refuses_the_holders_key_costs_the_snapshot_and_a_full_one_does_not` required a restart to get the last commit if the holders' key was refused, and told the checker that their memory was lost.

[That was the bug.](../bugs/an-expired-key-costs-the-held-snapshot.md) `test_a_bucket_that_refuses_the_holders_key_or_is_full_costs_no_snapshot` has the same faults and times, requires the snapshot's step in both cases, and gives the checker no excuse.
