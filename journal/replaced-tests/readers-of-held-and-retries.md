# Readers of "held", retries and restarts within a process

The last column answers: can a history that breaks a promise pass the new test and fail the old one?

| Test | Before | Now | Answer |
|---|---|---|---|
| `test_one_that_cannot_join_the_job_s_coordinator_gets_the_last_commit_and_a_warning` | The reader gets step 1 while later ones are held. | It gets no step, and raises at its `timeout` and no sooner. | No. The old test demanded the wrong answer. |
| `test_it_waits_only_once_for_a_fault_that_lasts` | Three restores of `"held"` get the commit. | One raises at its `timeout`, and a plain one then gets the commit. Lost hosts are a new case. | No, likewise. |
| `test_it_waits_for_room_only_where_that_can_help_and_within_its_timeout` | Two restores of `"held"` get the commit in time. | They are plain restores. The bound now ends with the first, and the second gets 0.5 s. With a lease's record, both together take 1.13 s where they took 0.92 and had 1. | No. No promise bounds that time, and the wait that it guards against is 10 s. |
| `test_they_see_a_held_snapshot` | An expected failure on two ranks. | One rank gets the snapshot. Two raise, and get the step once it is committed. | No. Neither accepts the older commit. |
| `test_ranks_get_one_step_though_only_some_try_a_restore_again` | An expected failure, which took any error. | `test_retries.py` demands the error and its text, or one step. | No. |
| `test_a_handler_that_saves_just_after_a_restore_commits_no_half_loaded_state` | An expected failure. | The step equals DCP's files of the same program. | No. The step holds what the handler passed, which is the promise. |
| `test_close_asks_the_store_what_becomes_of_the_step_and_leaves_a_running_job_alone` | The job and the later launches share a process. | The later ones open as in a new process. | No. The assertions are the same. In one process they would now be a restart. |
| `test_retention_spares_a_step_that_is_being_read` | Three expected failures, in which the job began only after the reader's host was paused. | In `test_leases.py` the job runs first, and its leader may also die. A job that begins later, a reader out of reach and the ten minutes each have a test. | No. The old cases were the two limits: a paused host reaches no job that begins later. They now demand `PinExpiredError`. |
| `_meets_a_known_issue` in the history checker | It excused a reader of `"held"` that got an older step. | It excuses only plain restores, as `_awaits_no_rescue`. | No. It excuses less. |
| `test_a_leader_that_wakes_after_its_successor_changes_nothing` | Its leader ran outside any simulated process. | It runs in one, since a new leader now calls the last. | No. The assertions are the same. |
| The excuse "reader beside the leader" in the simulator | It covered restores of `"held"`. | It does not. | No. It excuses less. |
| "errors" in the history checker | No restore could raise for a slow rank. | One may, if it says that it waits for all ranks, the restore before had raised on some rank, and some rank had not begun it a second earlier. | No. That error is the new rule, and returns no step. Two stories show that it fails without either cause. |
| `test_a_restart_does_not_wait_for_agents_that_have_stopped_with_all_committed` | An expected failure. | It passes with the same 30 s, also for a reader of `"held"`. | No. |
