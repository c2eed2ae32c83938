# A snapshot was held though it could never commit

**How it showed.** The review of 9c4015d let two copies of 32 MiB differ in one item from step 6 on (`held_snapshot_can_never_commit`). Steps 2 to 10 were all held. The rescue failed for the difference, and the restart got step 1.

**Cause.** A snapshot had only [spot checks](../comparing-snapshots.md), which sampled large boxes and took a large job's tensors in turns. The commit compared everything.

**Fix.** The spot checks are gone. An agent reports a snapshot's layout together with the same fingerprints as an upload has, and the leader runs the commit's own comparison before the snapshot is whole (`compare_copies`).
Only the plan says which boxes have copies, and waiting for it would add a round to every snapshot. So an agent hashes all that might have one. On a job's only host it can tell, and hashes just those.

**Tests.** `test_a_snapshot_whose_large_copies_differ_in_one_item_is_not_held` and `test_in_a_state_of_many_tensors_copies_that_differ_fail_every_snapshot`.
The latter replaces a test that let the first three snapshots pass. `test_snapshots_whose_copies_differ_stop_the_job_and_close_says_so` no longer expects its first snapshot to be held.
The test of the snapshots' metrics used this bug to make a background commit fail. It now uses a kept step, and demands one count for each failure in the leader's log.

**Cost.** Nothing in the stall, beyond [the check for blends](replicas-saved-as-a-blend.md). In a job on several hosts, each agent reads its part once more, and its next status waits for that.
At 12 GB/s, a host of the full size spends 1.6 s of CPU on it, over as many threads as it has workers. `HostSave` has `fingerprints` in place of `spots`.

| Measured on three cores, or two for the last two rows | Before | After |
|---|--:|--:|
| From the copy until held, 1 GiB on one host | 6 ms | 4 ms |
| The same on two hosts | 282 ms | 295 ms |
| Until staged, on two hosts with `mirror=False` | 4 ms | 28 ms |
| Leader's CPU for a snapshot of 2,048 writers (`benchmarks/snapshot_leader.py`) | 0.24 s | 0.22 s |
| From the last copy until that is held, with no payload | 1.10 s | 1.21 s |

With torchtitan's 14,400 names on 2,048 ranks, a host sends 279 kB for each snapshot, where it sent 4 kB. The leader receives 71 MB, and compares them in 75 ms, where it took 25 ms.
