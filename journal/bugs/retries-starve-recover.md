# Each caller cost the leader two reads of etcd

This covers `retries-starve-recover` and `dcp-load-storm-chokes-the-leader`.

**How it showed.** The review of 9c4015d lost the catalog under 384 conversations with hosts, and `status` and `recover` timed out. It also had 3,072 ranks ask for the latest step, as `dcp.load` does. Many got no answer, and the leader could be deposed.

**Cause.** The leader confirmed its term with the catalog once for each request, also for each that it refused with `CatalogLostError`.

**Fix.** Requests share the first check that begins after they came. That came with [the fix of stale answers](two-leaders-give-a-stale-latest.md), which cured `dcp.load`. The refusals for a lost catalog and for a forgotten launch now share it too. And an agent that is told of a lost catalog asks again after 1.5 s and not 0.1 s, unless a worker has urgent news.

**Test.** `test_many_callers_share_their_reads_of_the_catalog` in `tests/simulation/cases/test_leader_load.py` counts the reads, and the test after it counts a host's calls.

**Cost.** A request may wait for two checks and not one. A running job notices a recovery up to 1.5 s later.
