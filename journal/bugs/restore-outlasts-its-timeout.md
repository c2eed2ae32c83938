# A restore outlasted its timeout while the majority came and went

**Found** by `test_a_restore_times_out_if_the_store_never_serves_for_long_enough_to_give_hosts_up`, at the first run of all tests with fixed voters. A restart waited for lost hosts while five of six nodes went down for 2 s in every 7. It neither returned nor raised. Nothing was lost.

**Cause.** Each time that the majority returned, the leader dropped the waiting restores, so that the hosts would ask anew. It dropped their waits for the rescue too. Each new wait had seen no break, so it reported progress, and progress restarts a call's timeout.

**Fix.** The wait outlives the request, and goes on looking while there is no majority.
