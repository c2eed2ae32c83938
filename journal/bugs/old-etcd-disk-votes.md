# An etcd member on an old disk voted before it had caught up

**How it showed.** The review of 9c4015d put a snapshot of member B's whole disk back, while C lagged and A was paused. B and C elected a leader, and the catalog went back in time. A then took no entry again, or followed with another catalog, while `status` exited with 0 (`old_etcd_disk_votes`). An old leader that used A gave a stale latest step (`split_etcd_gives_a_stale_latest`).

**Cause.** Members whose directories were marked as intact started as a majority once the third had been silent for 5 s, and a snapshot of a whole disk keeps that mark.

**Fix.** A member that finds no majority waits for every silent member, however long that takes. The marks are gone, with the gate's `/intact`. The waiting member leaves a sentence for its gate, which gives it in its refusals. The coordinator reports the last error of every member, so `status` names the one that is waited for. docs/operations.md gives a way on when that one is gone for good.

**Test.** `tests/integration/etcd/test_etcd_outages.py`.

**Cost.** Availability. With one member down, a restart of another stops the store until the first is started, if need be on an empty directory. It used to cost about 7 s. The same holds if only two members come back after a power cut.

**Tests that were replaced,** all in that file, since they required the shortcut.

| Before | Now |
|---|---|
| `test_with_one_member_down_the_others_restart_in_turn_and_together`, `test_a_member_that_started_and_has_no_quorum_yet_still_counts` | The same restarts must wait and name the silent member. Once it is back, all three must have the last write. |
| `test_the_member_that_died_first_may_be_the_one_that_returns`, `test_an_intact_member_brings_back_a_write_that_the_running_one_missed` | The same faults, and the silent member is started on an empty directory. All three must have the write. |
| `test_a_copy_is_intact_only_once_it_has_caught_up` | The same faults must keep the write. There is no mark left to look at. |
| `test_a_snapshot_that_passes_for_intact_loses_no_checkpoint` | The same faults must not roll the catalog back at all, and `status` must name the member. |
| `test_what_an_intact_member_does`, `test_a_member_that_has_only_just_fallen_silent_is_waited_for` | Every row with a silent member waits, and there are rows for a damaged one. |
| `test_whoever_hears_whom_no_two_that_start_lack_a_committed_write` | The same claim, with an old disk that nothing marks as old, or with a damaged one. |
