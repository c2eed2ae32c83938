# A long outage stopped a sound job

Found by the review of 9c4015d, with `long_outage_stops_the_job`.

**How it showed.** A job took snapshots through an outage that outlasted `save_deadline`. When the store was back, `snapshot` raised `InvalidInputError`, and blamed ranks that "went on" to a later step.

**Cause.** In an outage each host fails its waiting snapshots at a slightly different moment, so the hosts then stage different steps and skip each other's.
An agent keeps only its last few thousand refusals. The leader never heard of the older skips, and took a snapshot that lacked those ranks for the program's fault.

**Fix.** The agent's memory stays bounded, but it tells the leader up to which step it has forgotten refusals. An attempt up to that step which lacks ranks still fails, and does not count against the program.

**Test.** `test_a_job_is_not_blamed_for_the_skips_that_its_hosts_have_forgotten_in_an_outage` in `tests/simulation/cases/test_after_trouble.py`.

**Cost.** `HostStatus` has one more field.
