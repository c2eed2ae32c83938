# With a node down, a commit could begin the wait for a lost host anew

The simulator found it, in drills that were made to lose a host, a storage server and the leader together, on slow links.

**How it showed.** A restart took 43.6 s of the 45 that a drill allows. After the held snapshot was committed, it waited 10 s more for a host that had been silent for 35 s.

**Cause.** With a node down, a checkpoint counts as readable only if the leader has a count of its fragments, and a wait begins anew whenever the latest is unreadable. Each time the store's list of checkpoints changed, the leader dropped the counts of all that were not in it. Those included a checkpoint whose commit was being recorded, and the one that this commit was retiring.

**Fix.** The leader keeps the count of every save that its run's record calls live.

**Test.** `test_another_run_s_commits_do_not_begin_the_wait_for_a_lost_host_anew` in `tests/simulation/cases/test_restarts_without_a_domain.py`. In one run each on real processes, such a restart took 15 s before and 11 s after.
