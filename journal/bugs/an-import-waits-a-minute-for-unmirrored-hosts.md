# An import waited a minute for hosts that can hold no snapshot

The simulator found it, in seed 99001900 of 568b23e6.

**How it showed.** A job with `mirror=False` lost all its hosts, and the leader changed. An import still waited 45 s after all had healed.

**Cause.** The import kept its own minute, which is meant for held snapshots.

**Fix.** The leader ends the wait, after as long as it gives a restore: 10 s for such a job. The import is still refused then, since the hosts may be alive. [A longer limit in the check](../replaced-tests/an-import-s-minute.md) was rejected.

**Test.** `test_an_import_does_not_wait_a_minute_for_the_lost_hosts_of_an_unmirrored_job`.

**Cost.** If such hosts are silent for between 10 s and a minute, the import must be run again.
