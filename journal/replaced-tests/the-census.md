# Tests that pinned the leader's copy of the hosts' memory, or a loan to a reader

[The census](../a-census-of-the-holders.md) now decides, and a live job keeps no arena for anybody.

| Test | What became of it |
|---|---|
| `simulation/census/`, `test_census.py` | The shadow compared two choosers, and one is gone. `cases/test_census.py` tests the other as faults and outcomes. |
| `test_an_agent_that_returns_to_its_port_with_a_memory_folder_is_not_taken_for_emptied` | It reads each host's folder in the record, in place of one flag for the launch. |
| `test_a_reader_that_takes_a_live_job_for_failing_...` | If both hosts return together, the reader now sees that the job runs, so the one commit need not be marked as a rescue. The number of commits is bounded as before. |
| `test_nor_does_it_go_back_whatever_happens_while_it_waits` | The step is checked as before. A reader that is slower than a step used to win its second round in a spare arena. It now costs exactly one commit, whatever the number of rounds. |
| `test_one_that_cannot_join_the_job_s_coordinator_raises_at_its_timeout` | If only the second rank is cut off, the first loses its rounds, the job commits, and both ranks must get that same commit, which is later than the held step. Otherwise they must raise as before. |
| `test_a_writer_that_is_lost_in_its_restore_holds_an_arena_...`, `test_a_writer_s_loan_lasts_until_...` | They demanded a skipped snapshot. They now demand that none is skipped. |
| `test_a_job_holds_snapshots_if_the_nodes_go_down_as_a_writer_s_loan_ends` | It was an expected failure, and passes. |
| `test_two_writers.py` | It no longer asks the checker whether it would excuse a skip, since that excuse is gone. |
| `test_a_dead_job_keeps_an_old_snapshot_only_as_long_as_...`, `test_a_change_of_leader_excuses_no_pin` | They expected a snapshot to stay for a silent reader. It must now go at once, with no excuse. |
| `test_a_warning_of_a_slow_host_counts_only_if_it_is_true` | It plants the same false warning in `why_slower`. |
| `test_another_run_s_commits_do_not_begin_the_wait_for_a_lost_host_anew` | It allowed 7 s from the rescue's commit, and so depended on how long the join took. It failed before the census too, once joins had changed. It now allows 13 s from the start of the restore, as its neighbour does. A wait that began anew at that commit would take over 14 s. |
| `succession.py`, the simulator's check of first saves | It raised `KeyError` if a job went on from a reader whose pin full storage had refused (seed 662108 with no servers). It now judges that save by the commit which the reader got. |
| `test_open_seeds.py` | Its two seeds tell other stories now that the messages have changed, and no longer reach their bug. That stays open, and `test_old_disks_on_all_voters_stop_the_store_only_if_they_have_other_steps` still expects it. |
| `test_strangers.py`, `test_host_folders.py`, `test_security.py` | They send `AskHolding` in place of `HasWork`. |
| Nine planted bugs in `timekeeper.py`, `missing.py`, `search.py`, `patience.py` and `rescue.py` | Each is the same breach in the new files, and must be found by the same case or seeds. |

A second reader found that the checks have lost two excuses and gained none, and that each of the 13 planted bugs that were run is found. The limit of 13 s still catches its first bug, which takes 17.4 s against 11.7 s. Two cases accepted either of two outcomes, and now demand one. The reader that is slower than a step costs a commit which the old test forbade.
