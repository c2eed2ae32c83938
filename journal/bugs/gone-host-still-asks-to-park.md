# A host that had gone still counted as asking to park

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

Found by a tester of [the fix that parks sooner](snapshot-is-parked-too-late.md), which caused it (`second_try_is_blocked_by_a_gone_host`, `restart_waits_two_minutes_for_parked_parts`).

**How it showed.** A host's agent was stopped after it had parked its part. The parked parts then gave way to full disks, and the snapshot was lost when the memory was needed, though another host had the mirror.
With a dead node in place of the full disks, the restart waited two minutes, though the hosts could have uploaded the snapshot again.

**Cause.** Such a host never takes its request back. So the leader allowed no second try, and took the parts on the nodes for the only ones.

**Fix.** A host that has been silent for 10 s bars no second try. And the commit waits two minutes only while some part has no copy on a host that is heard and has stopped asking.

**Tests.** `test_a_host_that_has_asked_and_gone_does_not_bar_the_second_try` and `test_its_commit_does_not_wait_for_a_node_if_the_hosts_can_upload_it_again` in `tests/simulation/cases/test_parking.py`.

**Cost.** With that dead node, the second upload begins 10 s later than the only one did before snapshots were parked so soon.
