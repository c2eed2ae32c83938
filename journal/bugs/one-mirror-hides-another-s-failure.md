# One mirror hides another's failure

**How it showed.** In seed 10633495 of 09a6c82a, a rescue failed on full disks. They were emptied, and the restart still waited 45 s later. It would have waited for the upload's deadline of 900 s.

**Cause.** The racks were uneven, so one host had three mirrors. The leader kept failures by agent and by whether the copy is a mirror. Every holder of two parts had failed in the present upload, but the third mirror's failure of an earlier upload overwrote that news. So the leader took those holders for able, and never began anew. For the same reason, one rotten mirror made a host's others count as rotten.

**Fix.** A holder of a mirror also names its part.

**Test.** `test_each_of_an_agent_s_mirrors_fails_by_itself` in `tests/unit/test_snapshot_rules.py`. With only this change, 09a6c82a passes that seed.
