# Tests that went with parking

The new rule is that no agent frees a held part for lack of memory ([why](../no-parking.md)).

| Test | What became of it |
|---|---|
| All of `test_parking.py` | Deleted with the mechanism. Its scenarios need a host that has freed its memory, so they return with the tests of parts on local disks. |
| Its `test_rm_frees_the_parked_parts_of_a_run_that_has_no_commit` | Now `test_rm_frees_it_in_a_run_that_has_no_commit` in `test_stranded.py`, with the same timing. |
| `test_it_is_freed_once_the_host_lacks_memory_but_not_before_ten_minutes`, `test_it_is_freed_for_another_run_that_may_not_fit_beside_it`, `test_hosts_give_back_the_memory_of_a_snapshot_that_no_host_can_complete` | They asserted the freeing. `test_it_is_freed_once_a_restart_gives_it_up_and_not_for_lack_of_memory` asserts the new rule. |
| `test_the_first_snapshot_of_a_much_larger_job_gets_its_memory` | Now `test_it_outlasts_a_job_that_needs_its_memory`. The dead job's snapshot is restored afterwards. |
| `test_an_agent_that_cannot_read_how_much_memory_is_free_keeps_it` | Deleted, since the agent no longer asks. |
| `test_a_snapshot_with_a_damaged_mirror_is_kept_while_the_host_of_that_part_may_return[False]` | It ended with the freeing. Now the part stays, and a restart resumes from the last commit. |

## The second reader's verdict

Accepted, with two tests restored. The five expected failures of `test_parking.py` and its case of another run's first save pass in `test_spilling.py`, and the commits after a change of leader or a lost node are there too.

Two scenarios had not returned: a part that survives only as a mirror on a partner's disk, and a restart that gives a spilled snapshot up in time, warns and frees it.
They are now `test_a_mirror_on_the_disk_stands_in_for_a_lost_host` and `test_a_restart_gives_it_up_as_soon_as_ever_if_the_other_hosts_are_lost`. The other deleted tests were about parts on the nodes, where none lie any more.
