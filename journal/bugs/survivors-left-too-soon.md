# One lost host cost a minute if the leader failed just after the job

The simulator found it, in seeds 96001534, 96001555 and 96002830 of 700421af.

**How it showed.** A job that took snapshots lost a host just after a commit, and died. The leader changed within seconds, and the restart waited a minute for a snapshot that did not exist.

**Cause.** The other hosts dropped the launch once a leader had heard that their workers had died. That leader recorded nothing, and the next heard no host at all.

**Fix.** While the record says that the launch may have a snapshot, each host [stays until the launch's end is recorded](a-pin-outlasts-its-reader-across-a-failover.md), or for 30 s, as it does after `close`. It frees its spare mirrors at once.

**What failed.** At first only a host that had been given partners stayed. That left out a job of one host, and agents that had taken a job over since its last snapshot. With memory folders, such a job cost the minute though it had lost no host.

**Test.** `tests/simulation/cases/test_surviving_hosts.py`.

**Cost.** After the loss of a host, the other agents keep the dead launch for up to 30 s more. So do all agents of a job that dies in an outage.
