# A node that was lost or drained cost a parked snapshot

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

It was a known issue, left by [the fix that parks snapshots](stranded-snapshot-is-freed-unsaved.md).

**How it showed.** In a store of three domains, one node was emptied, drained or down for over two minutes after some hosts had parked their parts and freed them. The other hosts returned, the commit failed, and the restart resumed from the last commit.

**Cause.** A commit needs every segment to survive the loss of one more domain. The parked ones could still be read, but had no margin, and repair looks only at checkpoints.

**Fix.** While the commit of a parked snapshot waits for that margin, the leader has the missing fragments rebuilt (`coordinator/launch/mending.py`), by the plan and the request that repair uses. Its two minutes begin anew with each fragment.
The check itself is unchanged. To commit without the margin would break the fourth promise, and could retire an older checkpoint that has one.

**Tests.** `test_it_outlasts_a_node_that_had_some_of_its_parts` and `test_it_outlasts_a_node_that_returns_later_than_the_hosts` in `tests/simulation/cases/test_parking.py` were the expected failures.
`test_it_outlasts_a_rebuild_that_takes_longer_than_its_commit_would_wait` is new. The planted bug that skips the check has the call's new text, and is otherwise the same.

**Cost.** A drain, and an agent that must stop, wait for the rebuild as part of the commit. A restart waits for it for at most its usual five minutes. No message or record has changed.

## What is left

The restart warns in both cases.

- If no node can take the fragments, as when one of just three is down, the commit still gives up after two minutes. It cannot wait for good: the leader cannot tell whether the hosts have freed their parts, and if they have not, a second upload would succeed.
  The expected failure is `test_it_outlasts_a_late_node_that_no_other_can_stand_in_for`.
- Nothing is rebuilt before the commit begins. So nodes that leave in more domains than the stripes have parity take the parts with them, even if they leave one after another.
  A drain cannot wait for a commit whose hosts may never return. The expected failure is `test_it_outlasts_drains_in_two_domains`.
