# Tests that raced with work in the background

[Another page](../checks/flaky-tests.md) says how each race was brought out. No assertion is gone, and no limit is wider.

| Test | The race | The change |
|---|---|---|
| `test_a_spare_reads_from_the_partner_of_a_lost_host` | It requires that the nodes serve no byte. But the rescue commits the snapshot some seconds after the crash, and a restart that comes later rightly reads it from the nodes. | Proxies hold the rescue's fragments until the ranks have their bytes. So a restore of `"held"` must now also return with no commit, which is stricter. |
| `test_a_server_that_is_killed_in_an_upload_only_delays_the_commit` | It polled the server's folder for an upload, and could miss the whole save. | A proxy holds each object's second part until the server is killed. During the outage the client now has its connections closed, where they were refused. `test_a_server_that_is_down_may_come_back` shows that a refusal is an error to try again after. |
| `test_ranks_with_a_key_that_only_reads_agree_through_their_group` | It counted the run's records as soon as the writers had exited. DCP closes no writer, so the agent records that launch's end a moment later. | It counts once every launch has ended. |
| `test_without_a_majority_all_waits_but_the_snapshots` | The reader's timeout of 3 s was meant for the restore that must fail. It also bounded the join, before any fault. | Only the restore has it. |
| `test_two_machines_add_up_to_one_job` | It freed an ephemeral port, and used it seconds later. | It reserves a port as the stores do. |
| `mirror_files`, in test_snapshots.py | The agent could close a descriptor between two looks at it. | It looks once. |

**Second reader: these six are accepted,** by reading. Each keeps its assertions, and the spare's test still compares every byte. One limit is wider after all: the reader's join in the voters' test has the usual patience in place of 3 s. That join comes before the fault, and nothing is promised of its time.

The wait in `test_a_slow_follower_gets_every_step_and_keeps_the_best` is accepted too. A step is now spared until the leader knows that every rank has left it, so it may have the reason `follower` a moment longer. The same list is still required, and a step that was retired too soon could never come back into it.

## Tests of clones, strangers and sick disks

| Test | The race | The change |
|---|---|---|
| `test_a_node_from_a_copy_does_not_outvote_the_others_in_a_recovery` and `test_a_standby_without_etcd_does_not_found_a_second_store_on_new_nodes` | Each waited for a line after the log's last "Standing by". Until the new coordinator had written its own, the old one's lines passed for that, and the wait ended at once. | They read only what was logged since the kill. |
| `test_a_node_that_heard_of_a_lost_leader_but_of_no_commit_rejoins_under_a_later_one` | The node and the leader started together. A leader that began first gave its term the same number as the lost one's. It was then not a later leader, and rightly refused the node. | Two other voters are down until the leader has heard the node. |
| `test_with_one_healthy_disk_a_save_fails_with_the_cause_and_restores_go_on` | The save had 30 s to fail with its cause. A disk counts as hung after 20 s, the forced recovery takes about 3 s, and the writers then wait 5 s for nodes. | The save begins once `status` names the lack of a majority. It still waits through the recovery, and has the same deadline. The old story is now `test_a_save_under_which_five_of_six_disks_hang_fails_with_that_cause_before_its_deadline`, on virtual time, where it takes over 28 of the 30 s. |

**Second reader: the first two rows are accepted,** by reading. The first is stricter, and the second only makes sure of what the test's name assumes.

**The last was weaker at first.** The old test was wrong, since it left a busy machine 2 s. But nothing else had a save under way as five of six disks hang. With the simulator's case, which has the same deadline, it is accepted.
