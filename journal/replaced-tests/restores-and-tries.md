# Tests that changed with the rules for restores and tries

The new rules are that [a restore only reads](../a-restore-only-reads.md), and that [tries are ordered](../ordering-tries.md).

## A restore only reads

| Test or rule | What became of it |
|---|---|
| The simulator's `rollback` | It covers rewinds only. The new `timer` rule covers plain restores, and the fifth promise and `close` now apply across them. The excuse "host lost after its job's restore had raised" is gone. |
| Its planted `rollback-keeps-snapshots` | Now `rewind-keeps-snapshots`, `timer-ignores-restores` and `restore-discards-snapshots`. |
| The history checker's `rollback` | It objects only to a commit for which nothing but a timer can account. Its claims now hold across restores, and the excuse for a restore that raised is gone. Four stories in `test_history_snapshots.py` have the opposite verdict, and two are new. |
| Its three planted bugs about restores and snapshots | Each now makes a plain restore discard the snapshot. |
| In `test_raised_restores.py`, the eight tests that patched or awaited the leave to return | One test has an outage at each of the restore's four messages and then loses a host. Another has a slow rank get its pinned step while the snapshot commits. Three new ones cover the timers, and what replaces a snapshot. |
| Its test of a restore that returned only on the lost host; in `test_hanging_up.py`, the three tests of a rollback that is killed, goes on or hangs up; `test_a_restore_that_returns_at_the_second_try_discards_the_snapshots` | The same scenes, renamed. They expect the snapshot's step. |
| `test_a_launch_s_own_restore_discards_its_snapshots` | Now the case "death" of `test_no_timer_commits_it_after_the_restore_but`. Its namesake with real processes is now `test_a_rollback_outlasts_close_only_with_a_rewind`. |
| `test_after_a_restore_that_raised_close_commits_the_last_snapshot_or_says_that_it_is_gone` | If the restore has returned on one rank only, `close` now commits the snapshot too. |
| `test_a_restore_of_a_step_that_is_not_there_discards_no_snapshot` | The restores that discard are rewinds. |
| `test_a_rewind_before_the_first_commit_returns_and_discards_the_snapshot` | It tells the checker of its rewind, which used to pass for a plain restore. |
| `test_a_worker_that_cannot_say_that_its_restore_returns_asks_again` | Its failed message is now a case of the test of a signal at the last moment, which passes. |
| `test_no_snapshot_is_committed_while_its_launch_restores` | A flush now commits it, and the restore still reads its own step. |
| `test_a_restart_waits_to_hear_that_the_other_ranks_have_died_of_the_first_one_s_error` | The restart gets the same step, and need not wait. |

## Tries are ordered

| Test | What became of it |
|---|---|
| `unit/test_tries.py` | Deleted with the counting that it tested. |
| `test_tries_after_a_failover.py` and `test_two_tries.py` | They drove that counting by hand. `test_two_tries.py` has their faults with a withdrawal: a cut, paused or killed agent, a new leader, repeated rollbacks, a slow rank, and late word without mirrors. |
| The tests of readers in `test_rollbacks.py` | They read between two ranks' saves on one thread, which now waits. `integration/save/test_tries.py` has rollbacks through readers of one rank and of all, three in a row with uneven evaluations, and evaluators on either side of a save. |
| Among those, the two about a job whose evaluators cost it saves | Evaluators cost none now. `test_a_job_is_stopped_if_a_rank_never_saves_and_each_save_is_withdrawn` keeps the rule against silence. |
| `test_a_rollback_on_the_saving_thread_through_a_reader_of_all_mixes_no_tries` | A reader that is opened after the save is covered. **Weaker:** if it was open before, and one rank saves again before another has restored, the job needs `generation`. Those are the calls of `test_saves_go_on_after_only_one_rank_has_read_through_a_reader_of_all`. |
| The expected failures for a rank that saves again before another has rolled back, and for a rollback from memory | No store can pass them. Two tests in `test_tries.py` make the same calls with `generation`. |
| The expected failure for a save before the program's own `load_state_dict` | No store can pass it. It now asserts that the checkpoint holds what was passed. |
| `test_a_save_that_a_newer_launch_cuts_off_is_logged_and_counted` | The newer launch shares the test's process, so its restore would abort the save before the fence. It now only commits. |
| `test_a_call_that_only_one_rank_has_repeated_costs_no_later_save` | It no longer counts reads between the saves. |

The history checker also allows the new refusal of an operator's second rewind, if a launch has joined since the first.

## The second reader's verdict

Accepted. The tests of restores now demand the snapshot where they demanded its loss, which is stricter. The row marked as weaker follows from [the argument that no store can know](../ordering-tries.md#what-no-store-can-know), which holds.

- The history checker's `rollback` objects only if the job ran alone and met no fault, so it sees little. The simulator's `timer` rule and its planted bug carry that promise.
- The history checker now excuses a timeout on a healed store if the error says that a host of the restoring launch is out of reach, and that launch has indeed lost a rank. [The limits](../../docs/limits.md#snapshots) have always said that such a launch waits. This is weaker, and another reader has accepted it.
- `timer` raised three false alarms in 3,000 seeds. It did not see a `flush` that a standby had relayed, one that was still waiting, or the death of an agent that has a memory folder. It now sees all three.
- `test_a_new_leader_commits_no_snapshots_that_ended_as_staged_because_their_withdrawal_was_late` waits 5 s longer for its outcomes, since the leader now waits that long for a silent host's seal. Its assertions are unchanged.
- `test_a_rewind_that_an_operator_asks_for_again_spares_the_restarted_job` told the checker of a rewind that had been refused. It now requires the refusal.
- The history checker held up the first copy of an overlapped save, which now runs within the call. It holds up the one that the call leaves behind, as before, with the same limits.
- The planted `staged-early` now also turns off the check for written pages. With that check, the bug fails saves and gives no wrong bytes.
