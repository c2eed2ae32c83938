# One lost host cost a restart a minute, for a snapshot that was committed

**Who found it.** An independent tester, on real processes.

**How it showed.** One host of three was lost, and the others committed the held snapshot. Under the next leader the restart waited 61 s, and warned of a snapshot that did not exist.

**Cause.** A launch with a silent host is recorded as ended only after a minute. Until then its record said only that it takes snapshots, and the survivors had nothing to report.

**Fix.** The commit of a failed job's last whole snapshot sets `is_drained` in the same write. A snapshot that becomes whole afterwards unsets it first.
Counting the hosts that are left would not do, since one host can hold several mirrors. Nor would the commit's `is_rescue`, which an older snapshot can have too.

**Test.** `tests/simulation/cases/test_drained_launches.py`.

**Cost.** One field in the launch's record.

**A second form.** A job whose last snapshot was committed before it failed had no such write, and still got the minute. The simulator found the same for a job whose last snapshots had failed. The leader now sets `is_drained` by a write of its own, once nothing is left to commit and a worker has died, or one has closed while a host is silent. The restart then waits 10 s.
`test_one_lost_host_costs_no_minute_if_the_last_snapshot_was_committed_before` in `tests/simulation/cases/test_misjudged_holders.py` shows it. A leader that dies before that write still leaves the minute.
