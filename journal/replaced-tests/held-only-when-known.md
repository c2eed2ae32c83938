# Tests that changed with the rule for `held`

The question for each change is whether a history that breaks a promise can pass the new test and fail the old one. [The rule](../held-only-when-known.md) gives up two bounds on waiting, which no promise names.

| Test or check | Change | Can it? |
|---|---|---|
| `test_a_rank_does_not_wait_until_its_deadline_for_a_lost_host_that_has_heard_held` | It demanded any outcome within 90 s, which was the guess. Its successor demands that no guess is told, at the deadline, and within seconds of a stop, a death or a rewind. | No. The wait is longer, and still has a bound. |
| `test_a_rank_soon_hears_of_a_failure_that_only_a_lost_host_was_told` | With the host lost, the bound goes from 300 s to the deadline, and the outcome must be unknown. Without, it goes from 300 s to 20 s, and the outcomes must be equal. | No. |
| `test_the_terms_of_several_leaders_add_up_to_a_whole_minute` | The terms no longer add up. Its successor demands that the restart still waits after three terms of 50 s, and goes on with a warning 70 s into the last. | No. To give up later loses nothing. |
| `test_a_restart_gives_lost_holders_up_though_the_leader_changes_often` | With terms of 15 s, it now demands that the restart waits, and goes on with a warning within 70 s of the last change. With terms of 90 s it demands what it did. | No, likewise. |
| `test_the_terms_add_up_too_if_another_host_of_the_job_still_calls`, and `test_minute_beside_a_reader.py` | Their expected failures asked for more of the count, and are now a limit. The first asserts that the restart goes on once a leader lasts. The second is gone with the count. | No. |
| `test_no_snapshot_is_held_while_the_record_has_an_earlier_silence_of_its_hosts` | There is no such record, so that snapshot must now be held. | No. `test_holders_that_have_called_in_an_outage_get_a_new_minute` passes now, and also demands that the restart gets the snapshot. |
| `test_a_job_that_has_gone_on_with_new_agents_holds_snapshots_in_an_outage` | Its expected failure asked for `held` without the write. It now demands `staged` for five snapshots in a row, and `held` after the outage. Its control still demands `held`. | No. |
| `test_nor_does_it_before_the_leader_has_recorded_that` | It switched the write off, and so would now wait for ever. Its successor delays the write until a `keep` has won. The snapshot must fail, and the held one before it must commit. | No. |
| The simulator's ranks | A call whose outcome is in doubt counts as in flight until its arena is back. The check "one outcome" is new. | No. |
| The history checker's "errors" | It passes the `TimeoutError` of an outcome in doubt, if the launch has several hosts, the rank has a snapshot with no outcome, and a fault or an agent's stop has met the launch. A run of 54 faults in a folder had one, after a host was lost with the leader. | No. No promise says that an outcome comes, and the snapshot's claims are judged as before. |
| `serving` in `tests/support`, and two benchmarks | The first gives its agent a memory folder that it removes. The benchmarks turn the folder off, since they kill an agent to lose its host. | No. |
