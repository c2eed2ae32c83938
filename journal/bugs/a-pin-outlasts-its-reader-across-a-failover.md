# A pin outlasted its reader if the leader died as that closed

The test `test_rm_frees_disks_with_no_byte_left_after_a_failover` found this, and failed CI with it.

**How it showed.** A reader closed, the leader was killed at once, and `rm` was then refused, since the step was still being read. That could last ten minutes. After a job's `close`, `rm --all` was refused for a minute in the same way.

**Cause.** There were three.

- An agent dropped a launch once a leader had *heard* that its workers had left. If that leader died before it had recorded the end, nobody could tell the next one. `verify`, `export`, `copy` and `import` left in the same way.
- `rm` judged by the record alone, even if the hosts had yet to find the new leader.
- In a folder or a bucket, `rm` waited out its roll call of the dead leader, though another coordinator had released the pin meanwhile.

**Fix.** A host stays until the leader says that the record has the launch's end (`Watched.is_over`). Before `rm` refuses for a launch's sake, it summons that launch's hosts, and waits until they have told all that happened before the request. Silent hosts get 10 s. A roll call ends when the removal no longer needs it.

**What was dropped.** To hold back the answer to a host's last status until it is recorded fails with two hosts, since only the second one's departure changes the record. To have the test wait for the release would have hidden the bug.

**Cost.** An agent whose ranks close before the others keeps the launch for up to 30 s, and for up to ten minutes while it has a pin. `close` waits no longer than before. A refusal of `rm` takes one more round trip, or 10 s if a host is silent or a verb holds the pin.

**Test.** `tests/simulation/cases/test_closing_in_a_failover.py`. The test that found it is unchanged.
