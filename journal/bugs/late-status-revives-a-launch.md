# A status that arrived late brought a launch back to life

Suspected by a reader of the fixes to snapshots, and shown in the simulator by sending a host's status again.

**How it showed.** A job had ended, and its last snapshot was committed. An old status of one host then arrived, as one can whose call has timed out. `flush` failed, and a restart waited 10 s for hosts that had nothing.

**Cause.** The leader took each status for the host's newest. It recorded that the launch had workers again, and then found them silent.

**Fix.** An agent numbers its statuses, and the leader ignores one that is older than another that it has heard. Once it has dropped the launch it has no numbers.
So it takes the end of a launch back only if a host has called with this leader's view, or reports work that is newer than the last commit.

**Tests.** `test_a_status_that_arrives_after_the_end_of_its_launch_does_not_bring_that_back_to_life` in `tests/simulation/cases/test_short_waits.py`,
and `test_a_late_request_to_return_does_not_discard_a_snapshot_that_was_given_back` in `test_raised_restores.py`.

**Cost.** Protocol: `HostStatus` gains `number`.
