# A stranded snapshot was freed without being saved

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

It was a known issue, left by [an earlier fix](cut-off-hosts-cost-a-held-snapshot.md).

**How it showed.** Two of a dead job's four hosts were cut off for eleven minutes, and the other two ran short of memory. They freed their parts, and the restart resumed from the last commit though no host was lost.

**Cause.** The leader began an upload only if it heard every part, and aborted it when a host fell silent. So the parts had nowhere to go.

**Fix.** The ordinary upload carries it. After five minutes, a host that is short of memory, or has another run's job, asks to *park* the snapshot. The leader opens it in the catalog, and the hosts that it hears upload their parts and any mirrors of silent hosts.
That upload has no deadline, and is not aborted for hosts that are silent or fail: those try again under the same serial. A host that then frees its memory keeps its report, and repeats it to a new leader.
When the other hosts return, they upload too, and the commit is an ordinary one. A restart gives the snapshot up by the same rule as before.

**Tests.** `tests/simulation/cases/test_parking.py`, and the last test of `test_stranded.py`, which was the expected failure.

**Replaced checks.** Five tests took a host's memory for free once its agent had no launch, or no parts, of that run. An agent now keeps both, with no arenas. They use `bytes_held_on`, with the same times, which also counts spare mirrors and the warm cache.
Three are in `test_stranded.py`, and one each in `test_after_trouble.py` and `test_snapshots_mended.py`. `test_nothing_refers_to_the_arenas_any_more` checks that the arenas are really let go.

**Cost.** If the other hosts never return and the run is never restarted, part of one checkpoint stays on the disks until they are needed, and `status` shows a commit in flight. A host may free its memory later by the time of one upload,
though a job that lacks memory still gets it at once. Protocol: `HostSave` gains `asks_to_park`, and `LaunchView` gains `is_upload_parked`. The records are unchanged.

## What is left

The snapshot is still lost if the hosts need their memory and the nodes do not have their parts. The restart warns. It takes the outage of ten minutes, the lack of memory, and one more of these:

- Some disk lacks the room for two more saves, or is full. No fix is possible: a host that is cut off looks like one that is lost for any length of time, so a store that never freed such parts would in the end save nothing else.
  The expected failure is `test_it_outlasts_a_lack_of_both_memory_and_disk`.
- The commit fails, since nodes have left and [their fragments cannot be rebuilt](parked-parts-are-not-rebuilt.md).
- The leader changed before the upload began, or the upload has not ended when a job needs the memory. [Parking now begins much sooner](snapshot-is-parked-too-late.md), which leaves little of either.
