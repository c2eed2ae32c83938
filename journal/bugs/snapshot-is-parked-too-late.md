# A stranded snapshot was parked only once its memory was needed

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

It was a known issue, left by [the fix that parks snapshots](stranded-snapshot-is-freed-unsaved.md).

**How it showed.** Some hosts of a dead job were cut off for over ten minutes, and the others then needed their memory. The snapshot was lost if the leader had changed at any time in between, or if a job took the memory in mid-upload.

**Cause.** A host asked to park only when it needed the memory. By then a new leader lacked the silent hosts' layouts, and a job does not wait for an upload.

**Fix.** A host asks without that need: after 12 s for a held snapshot, and after five minutes for any other. Time in which a restart waits does not count. The leader first takes 10 s to give the silent hosts up, so with real processes the upload began 22 s after the job's death.
The others wait longer since the loss of any one host strands them, and a restart then gives them up. A held snapshot is stranded only if both copies of a part are out of reach.

The leader parks a snapshot only once, so an early try that gave way to full disks would have used up the one that is needed later. So after a failure a host stops asking until it needs the memory, and the leader allows another try once no host asks.

**Tests.** `test_it_outlasts_a_change_of_leader_before_the_memory_is_needed` and `test_it_outlasts_a_slow_upload_and_a_need_for_memory` in `tests/simulation/cases/test_parking.py` come from the expected failures.
A tester saw that the upload now ended before their faults began, so they were renamed. The first now asserts that the snapshot is parked. The second slows the early upload, and asserts whether it still runs when the memory is taken.
`test_one_with_no_mirrors_is_parked_later_but_before_the_memory_is_needed` and `test_it_is_parked_again_if_it_gave_way_before_the_memory_was_needed` are new.

**Cost.** If the hosts never return, the upload is in vain. Most of a checkpoint then stays on the disks until the run is restarted or removed, or the room is needed, and `status` shows a commit in flight.
An agent that must stop waits for its share of that upload. Another run's first save [can fail once](parked-parts-keep-a-new-run-from-saving.md) for the room that the parts take, now also where no host lacked memory, as a tester has shown (`parked_parts_fail_another_runs_save`). That is the smaller harm.
Parts are on the nodes for longer, so [drains in several domains](parked-parts-are-not-rebuilt.md) have longer to cost them. No message or record has changed.

## What is left

The restart warns in both cases.

- The leader changes before the upload has begun. No sooner start cures that, since the leader may be lost together with the hosts. The expected failure is `test_it_outlasts_a_change_of_leader_as_its_hosts_are_cut_off`.
  The plan says which host uploads which copy, and only the old leader and the silent hosts had what it is made from. The catalog or every host would have to keep the plan, which needs a new format or protocol, and was not tried.
- The upload has not ended after the ten minutes, and a job needs the memory. That is the case of nodes that do not take the parts, for which no fix is possible. The expected failure is the second case of `test_it_outlasts_a_slow_upload_and_a_need_for_memory`.
