# Tests that changed with the rules

When a fault test fails, the system is what gets fixed. But some fixes changed what a test may expect: a launch now fences at its first save, and no longer by joining.
Such a test must be replaced by one as strict. A reviewer who had not written the changes read every edit to a test or check that existed at 3641bd7, and to the simulator's
checks since d4d84a5, up to c2c30f8. The questions were whether the new rules forced the edit, whether a limit, a timing, a workload or a seed had been loosened, and whether the test can still fail.
Verdicts come from reading, except where they name a planted bug or a number of seeds.

## Named tests

| Test | Change | Verdict |
|---|---|---|
| `test_recover`: a rollback does not unfence (5f7c0ea) | The newer launch commits, where it used to join. | Forced, but **weaker, and mended.** The fence now travelled with a commit, and the frozen agent could find the news in its socket. A planted leader that derives the fence from the last commit passed. The test now also fences by a rewind and by a save that fails, and both catch that bug. |
| `test_races`: a late rank after a rollback (5f7c0ea) | It asked only for `failed`, and no longer for the reason. | **Weaker, and mended.** It checks both reasons, and fails if restores are not counted in a save's identity. |
| `test_races`: an old launch whose last rank joins late (5f7c0ea) | The new launch commits first. | Forced. An old launch that joins last and saves first had no test, and now has one. |
| `test_lifecycle`, `test_races`, `test_warm`: a fenced launch's next save (5f7c0ea) | It must raise, once the launch knows. | Forced. They wait for that without a bound, and nothing checked the promised 2 s. **A simulated case now does,** and fails if the leader holds the news back. |
| `test_stragglers`: a relaunch at once (5f7c0ea) | The restore waits, and not the join. | Forced, and as strict, with the same 2 s. |
| `test_torch_dcp` (5f7c0ea) | The newer job saves. A job that turns to another way of saving is admitted, and must not fence its successor. | Forced, and as strict. |
| `test_operating_under_faults`, `test_fuzz`, the soak (5f7c0ea, b8c6805) | They pass `overwrite=True`, and `LaunchError` counts as a failed save. | Forced. Without the option, retention would do less than it did. Seeds, faults and judges are the same. |
| `test_repair`, `test_verbs` (5f7c0ea) | The job restores before it retires another's steps. | Forced, and as strict. |
| `test_overlap`: a program may end at any moment (5f7c0ea) | Each ending has one right answer, where it had two. | Stricter. |
| `test_bad_input`, `test_planner` (c0ee80e) | Replicas that differ fail the save, and gave a warning. | Forced. `test_copies` has the case, with one item changed. |
| `test_fleet`, `test_domain_rules` (d42edbb, d626f53) | Margins and witnesses count domains. | Forced. The census is now compared with a search over all losses. |
| `test_domains` (7e2e87a) | `status` exits with 9, and lists problems. | Forced, and as strict. |
| `test_security` (a25d883, f4b07e2) | A job's token opens three more requests. | Forced. The leader judges a relayed request by the client's token, which has a test, and the table of heartbeats is bounded. |
| `test_catalog`, `test_etcd_member` (b7774e5, dbfa158, 67b66cf) | The contract has moved unchanged. The member that drops a write now answers the read before it. | Forced, and as strict. |
| `test_node`, `test_formats`, `test_links` (135e6c0, 1b70fce) | New names and signatures. | As strict. |
| `test_sharing`: storage serves it about once (1b70fce) | The bound on a trip's blocks was gone. | **Weaker, and mended.** The bound still holds. |
| `test_fuzz`: strips (1b70fce) | They are cut from two parts, and a lower size is refused. | Forced. It caught a planted shift, but not the loss of a part's last byte, and nor did the planner's test of strips. **An example now does.** |

## The history checker and the simulator

| Check | Change | Verdict |
|---|---|---|
| The judge (071601e) | A confirmed save or rewind fences, and a join does not. A rewind may make an older step the latest. | Forced. It is stricter about `LaunchError`, and about fences without a cause. |
| Its workload (071601e) | Three more runs. The five old ones pass `overwrite=True`. | As strict. The old floors are unchanged, and the new runs cannot make up for them. |
| A save that a rank left out (0c9f334) | A job with a deadline of ten minutes is killed, and not waited for. | Looser, and accepted: only the deadline is promised, and jobs with short ones must still end. It applied in 7 of 266 seeds. |
| Old disks (0c9f334) | The storm spared a node if most nodes would then be behind the leader's term. | **Weaker, and mended.** That took the fault out of 22 of 266 seeds. It is now always made, and only the request for `recover` is excused. 586 seeds had no violation, 20 of them with that excuse in force. |
| Admission after other ranks have exited (288675b) | The wait became a documented limit, and the check excuses it. | **Looser, and the store was not fixed.** The excuse is now narrowed to launches that have seen a change of leader, as the limit says. It applied in none of 266 seeds. |
| A copy's node (2ab878f, c8c80f2) | If too few nodes can outvote it, the store may ask for `recover`, and the operator does not consent to deletions. | Accepted. It came with the fault, and is a documented limit. |
| The same, with a lost catalog (1282e6e) | The operator always stops the copy first. | **Looser, and left so.** No deletion without consent is excused. But a plan that follows a copy against a majority would now show only in `test_cloned_store`. |
| Deletions (302f59d, e48e138) | A node may delete a segment that a committed manifest does not name, or a copy that another node has synced and intact. | Forced, and no wider than that. |
| `test_partitions`: a leader that stays (d626f53) | The leader is cut from one more server. | Forced, since silent nodes stop being witnesses. The old partition is kept as a test of its own, with the same time to commit. |
| Known outages | The list has only shrunk, and is gone. | Stricter. |

The 266 seeds ran on d243069.

## Later changes

A second reviewer, who had written none of them, read the changes from 4ae8729 to aa677ae, and those parts of da22d5d, 302f59d and 1b70fce that the tables above leave out. 9136e7f changed no test.
These verdicts come from reading alone.

| Test or check | Change | Verdict |
|---|---|---|
| The auditor's excuse for old disks (de9e6a7) | It counts the witnesses, where it counted all nodes. | **Looser while nodes are down, and the store was not changed.** Accepted, since the store lets only witnesses vote, so that nodes may die one after another. But the documented limit still said "most nodes", and **now says what is true.** Only the request for `recover` is excused, and no loss. The list is the store's own, so one that shrank wrongly would widen the excuse. |
| `test_old_store` (0cfbf30) | It runs for each format that the source calls readable. | **Weaker, and mended.** To drop format 1 from that list would have dropped its tests. |
| `test_fuzz`: requests from a job (28109ee) | It waits for the leader's answer before it hangs up. | Forced, and stricter: since da22d5d a busy leader dropped such requests unread. The wait is bounded, and `test_kept` has the client that hangs up. |
| `test_lots`, `test_planner` (e3dac6b) | They set `WIDE_LOT_BYTES_MIN` to 0. Readers that are gone get four seeds, and not one. | Forced, as their small lots would no longer span sections. Stricter: that test had failed at 60 s, the store was fixed, and the bound of 45 s and seed 0 stayed. |
| `test_warm`: the list of arenas (e3dac6b) | It passes over a descriptor that is closed meanwhile. | As strict. |
| `ls` against the true margins; `test_operating_under_faults` (da22d5d) | A margin may be "not yet counted". | Forced, and as strict: that equals no true margin, and counts as none. |
| The simulator's shapes (da22d5d) | On odd seeds, nodes list one save in a page. | Stricter. It takes no draw from the seed. |
| `test_node`, `test_fleet`, `test_meanwhile`, `test_domain_rules`, `test_disk_monitor`, `test_repair` (da22d5d, 302f59d) | New names and signatures, and fewer mocks. | As strict, with the same expectations. |
| The simulator's programs (1b70fce) | A test may choose axes and hosts. | As strict. The storm's draws are the same. |
| `test_giving_way` (81d38c2) | One more leader must give way. | Stricter. |

The same reviewer added [drills](why-the-checker-missed.md#the-short-run-met-some-mistakes-by-chance) to the history checker's workload (ee7d9b4, 18f4c6d), and so gives no verdict on them.

## Two ways in which a slip could still lose a run

The reviewer also read 5f7c0ea against the promise that a restore which raised does not count. It matters to a script that falls back to a fresh start when its restore
raises. In both cases below such a script committed step 1 over the run. Both are fixed in 652c586, each with a test that failed before.

- The PyTorch checkpointer counted a restore once the bytes were read. Reordered parameters are refused after that, and `load_state_dict` can raise.
- A job counted as restored if any rank had. Now all must have. The price is that a job which loads on one rank alone counts as a fresh start, so the checkpoints that it finds become kept.

Three more are beyond the store's sight, and are now limits in [the promises](../docs/promises.md): a `load_state_dict` that raises inside `dcp.load`, a rollback that does not
go through the saving Checkpointer, and a rewind before a `StorageWriter`'s first save. The first [was fixed later](bugs/failed-dcp-load-counts-as-a-restore.md).

## The probe that found an empty run

In seed 7294 on 1b2a868, a dead job's save was past its deadline, so the probe's restore did not wait for it and found no checkpoint. That save then committed, and the store refused the probe's step 1, as it must.
The probe now starts again once, within the same bound. Reviewers who had not written this rejected two versions: the first never took effect, and the second would have excused a restore that failed to wait.
They accepted the third, which asks that every save that could be the committed one was overdue.

They also noticed that a save can commit after its deadline, since the leader looks for a complete set of reports first. Its outcome is reported truly, but a restart does not wait for such a commit, and could.

## A first save must continue the run

The [rules changed](continuing-a-run.md), and these tests with them.

| Test | Change |
|---|---|
| `test_jobs.py`: a job that has not restored; a restore that raised on one rank; a launch that follows another | Moved to `test_first_save.py`, where a higher step is refused too and `save` raises. |
| `test_jobs.py`: a job that saves higher makes what it found kept; a restore that found nothing does not count | The first save is now refused, and the second restore counts. `test_first_save.py` has both. |
| `test_silence.py`, `test_torch_objects.py`, `test_torch_dcp.py` | Jobs that stand for other processes no longer share the test's memory. A refusal may raise at once. A fenced job hears so at its save and not as it joins. |
| `test_verbs.py`, `test_import_races.py` | A later launch names `keep_every=0`, since it would follow the run. A job restores before it saves over an import. |
| The history checker | `check_first_save.py` judges all three refusals in both directions. Its steps are drawn ahead, so writers whose slip is another one pass `overwrite=True`. The floor and the planted bug for steps that a fresh start kept gave way to two floors and three bugs. An abandoned step may go at the next commit, and a rewind alone no longer excuses a missing step. |
| The simulator | The probe lost its excuse for a run that it found empty. The auditor's rule that a job which has not restored retires nothing became the rule that its save is not accepted. |
## Optimizers by name, and DDP's buffers

Four tests expected refusals of programs that now work. Each keeps its assertions, on the form of state that still has the danger.

- `test_reordered_parameters_are_refused_by_their_names_in_the_model` and `test_a_restore_that_is_refused_after_it_has_read_everything_does_not_count` save the optimizer by position, as earlier versions did.
- `test_pipeline_stages_do_not_get_each_other_s_moments` saves the optimizer's `state_dict()`, which has only positions.
- `test_batch_norm_statistics_under_ddp_need_the_option` turns off DDP's broadcast of buffers, and is now `test_batch_norm_statistics_that_ddp_does_not_broadcast_need_the_option`.
## Surplus copies without seniority

`test_no_request_makes_the_last_good_copy_go` asked that the senior copy be the one that is left, and [seniority is gone](room-and-spread.md#two-fragments-of-a-stripe-on-one-disk). It still asks that a good copy
stays when each node is told to rely on the other, when the other copy has rotted, and when a node is named as its own twin. The first is now tried with the requests at once, 10 ms apart and 1 s apart. If they come at once,
both copies may stay; otherwise exactly the second must. With a rotten twin, only the node with the good copy is asked, since the other may now rightly delete its rotten one. Without the mark that replaces seniority, three of the five cases fail.

`test_a_fragment_map_agrees_with_plain_lists` had the defect in its own model, which counted two fragments on one node as both in place. It now counts one, and also asks that no node is chosen twice.
## Only a look at the status handles a failure

These changed because [the rules](handling-failures.md) did.

| Test | Change |
|---|---|
| `test_silence`: a state that cannot be saved | It fails two saves before the one that must raise. One rank looks at a `status`, and the other only waits. |
| `test_silence`: a last save that was skipped; `test_overlap`: the stall limit; `test_copies`: batch norm; `test_memory`: ranks that ask at once; `test_torch_sharded`: a `Partial` placement; `test_torch_objects`: a restore that raised | Each only waited or read the `reason`, after which `close` now raises. Each now looks at the `status` too. |
| `test_races`: a late rank after a rollback | Both saves must still fail, and the right bytes must commit afterwards. Both reasons now name the unequal restores, and the next `save` must raise. |
| `test_torchrun`: a job killed during a save | The example now ends with `commit`, so `recorded_training.py` leaves that out in the trials that are meant to save nothing. |
| The history checker's "saves copies that differ" | It leaves two failures unread, and waits for both. `save` must raise after two, and must not after one. |
| The simulator's `close` | A step that the rank has committed since its last restore counts as saved. |

## A host's refusal no longer reaches the catalog

`test_a_long_reason_is_cut_before_it_reaches_the_catalog` sent its megabyte as a refusal, which the leader now keeps in memory only. It sends it as the failure
of a host's part, which is what the leader still records. The assertions are the same.
## The ailing peer that was never asked

`test_an_ailing_peer_does_not_send_its_readers_to_storage[frozen-copies]` started the ailing host's restore, and only then allocated 448 MiB for the seven readers. The leader waits 2 s for
further hosts. On a busy machine the allocation took longer, so the ailing host formed a cohort of its own, was nobody's home, and the assertion that it had been asked failed.

The test now allocates the arrays first. Its ailments, layouts, sizes, limit of 1.3 times the checkpoint, and the assertion that the ailing peer was asked are all as they were.
## The sharper simulator

[Its journal](sharper-simulator.md) has the reasons. Every seed now tells another story, since the storm has more kinds of fault and there are more shapes and aftermaths. No bound was raised.

| Test | Change | Verdict of its author |
|---|---|---|
| `test_history`: "a silent store", "a fresh start after a restore that raised", "an operator's rewind that nobody heard of" | Each story now has a fault. | Stricter: silence with no fault is now a violation, and new stories test that. |
| The simulator's check of a commit | A lost fragment counts only if the leader had asked its machine since the manifest was written. It was enough that the manifest had been begun. | Stricter. |
| The simulator's aftermaths | The old ones keep their weights, and the new ones take 27% of the seeds. | A run of the same length has fewer of each old one. |

## The simulator with snapshots

- Every third seed now has snapshots and more hosts, and half of those end with a drill in place of their aftermath. The other seeds draw as they did.
- The check of a job's first save now runs when the launch is accepted, since a snapshot is accepted without being opened. For a save it is unchanged.
- The check of retention counts ordinary and rescued checkpoints apart, as the rule does. With no rescued ones it is unchanged.
- The check of quorums raised a `KeyError` when `recover --force` made a quorum and replaced it in one write. It now holds that quorum to the same rule as any other.
## A review of the changes since "A first save must continue the run"

By somebody who wrote none of these changes. It covers the tests that existed on 02823e0, up to the sharper simulator.

| Test | Does it still protect what it did? |
|---|---|
| `test_jobs.py`: the job that has not restored, the restore that raised, the job that saves higher | Yes. `test_first_save.py` refuses more than they did, and still asks that a refusal changes nothing and fences nobody. |
| `test_jobs.py`: a launch that follows another | **It had become weaker.** Its successor checks the order of the fences, but no longer that a fence closes the older job's open save. Mended: `test_a_newer_job_s_first_save_closes_the_open_save_of_an_older_one` fails without that line of `rules.py`. |
| `test_silence.py` | Yes. It asks for two failures where the rule now does, and its refused job joins an empty run, so that the store and not the worker must refuse it. |
| `test_overlap.py`, `test_copies.py` (batch norm), `test_memory.py`, `test_torch_sharded.py` | Yes. They only look at a status as well, and two of them now assert it. |
| `test_copies.py` (pipeline stages), `test_torch_objects.py` | Yes. Each keeps its assertions on an optimizer stored by position, which can still be mixed up. |
| `test_torch_dcp.py` | Yes, with one more case. The fenced job now hears at its save and not as it joins, and must still commit nothing. |
| `test_races.py` | Yes, and it asks for more. The reason that it no longer expects is still asserted in `test_jobs.py`. |
| `test_verbs.py`, `test_import_races.py`, `recorded_training.py`, `simulation/cases/test_cases.py` | Yes. Only their set-up changed. |
| `test_fuzz.py`, `test_links.py`, `test_planner.py`, `test_timeline.py`, `test_unexpected_errors.py`, `test_warm.py` | Yes. Names changed, and no assertion did. |
| `test_node_registry.py` | Yes. Its model follows the rule that a node counts for one fragment of a stripe. |
| `simulation/cases/test_upkeep.py` | Yes. A good copy must stay in every case. It no longer asks the node with the rotten copy, whose deletion would lose nothing. |
| `test_fuzz.py` (the long reason), `test_sharing.py`, `test_security.py` | Yes. The first two keep their assertions and limits. The third lists three more requests that a job's token may make, which the mirror and restores need. |
| The excuses of the history checker | Stricter: silence and a lost catalog now need a fault. The changes to the simulator's own checks in that section were not reviewed. |
| The simulator's probe and auditor | The probe is stricter. The auditor now takes the list of abandoned checkpoints from the store's own record, so only `test_retention.py` would notice a wrong list. This is not mended. |
| The history checker's `may_be_retired` | **It had become weaker.** Any later rewind excused a missing step, also one that led up to the rewind's own. Mended: only a rewind that may have gone past the step does. |
| The planted bug `skip-staged-early` | **It no longer applied** to the source. Mended, and caught again. |
| The planted bug `retention-of-each-launch` | **It was not caught** in 170 s in the only run where it could lose a step, since that run's rewinds excuse most losses. A drill with no rewinds now follows its run's retention, and catches the bug in 26 s. |

**One rule of the history checker was wrong, and is replaced.** It let `save` raise only after two unread saves whose copies differed. A run of 306 faults killed the rank with the
odd copy first, so the other rank's two saves failed for lack of it, and the third raised. docs/api.md counts a rank that has ended among the program's faults, so the store was right. A save
that the record shows to lack a rank now counts too. Two unread saves with neither fault must still not raise, and a history made by hand checks each direction. Nobody else has reviewed this change yet.
## A job may wait for a rescue

`test_a_job_may_ask_only_what_is_listed` now lists `AwaitRescue`, which `dcp.load` sends with a job's token. It does only what a read-only
restore could already do. The test still demands that every request outside the list is refused.
## Restoring by broadcast

`test_with_broadcast_each_byte_is_read_once_and_all_ranks_fail_together` and the case `ours-broadcast` of `test_every_layout_restores_every_other` went with `restore(broadcast=True)`.
They tested only that option. The case `ours-ours` restores the same layouts.

## Coordinators no longer rank each other

All are in `test_strangers.py`. [The journal](strangers.md#coordinators-no-longer-rank-each-other) lists what was given up.

| The test | What it checks now |
|---|---|
| `until_refused` | It read the leader's own list. It now reads `shardline status --json`, and still requires the same name and reason there and in the text. |
| A standby with a catalog of its own | The refusal must be in the stranger's log, and not in the leader's. It also checks that `recover --move-catalog` changes nothing while the store serves. |
| Another store on the same etcd | That coordinator is not in our `--store`, so the same reason must be in its own log. It must still never lead. |
| A node that is pointed at both stores | Our leader no longer asks the other store's coordinator. The node's log and that coordinator's must both name the refusal, and both stores must still commit. |
| Of two elected coordinators one gives way | It tested the ranking. `test_most_nodes_decide_whether_a_catalog_is_the_wrong_one` tests the rule that replaces it. |

## A second reader, from 02823e0 to b806945

Somebody who wrote none of it read the changes to the simulator's checks, the history checker and the tests named below. That includes checks that were added in this range and then loosened.

| Test or check | Verdict |
|---|---|
| The history checker's floors for snapshots (1a25f02) | **Lowered, and put back** to one rescue in 40 faults, and every rarer case in 150. The records of 207, 306 and 306 faults meet them, and so do their first 167 faults, in places with nothing to spare. One of 153 faults does not, but it is older than the rule that each ending is tried until a launch gets that far. |
| The excuse for hosts that were out of reach (ff82969) | **Widened without a word, and narrowed.** It counted outages from the job's failure on, even if they were over before anybody needed the snapshot. It now counts from the first restore, unless an agent was told to stop. |
| The 600 s in `drills.py` (a0807e5), and the half-received mirror (954e697) | Both follow the documented rule. But no drill lasts 600 s, so **nothing checked that this memory is ever given back.** A scripted case now does, with a figure of its own, and fails if the agents keep it. |
| The planted bug `whole-snapshot-fails` (954e697) | **Removed because no seed found it.** A scripted case now fails with that bug. |
| The auditor's list of abandoned steps | **It trusted the store's record, and is mended.** A step may join the list only if it lies beyond the new latest step, and never in a commit. A planted rewind that abandons every other step was found in 2 seeds. |
| The long reason in `test_fuzz.py` | **Weaker, and mended.** A refusal that aborts an open save still reaches the catalog. Left uncut, it passed the changed test, and fails the new one with a record of 2 MB. |
| The job's list in `test_security.py` | Forced. `AwaitRescue`, `BeginMirror` and `PutMirror` were not among the requests that the fuzzer garbles, and now are. The last two name no live launch there. |
| `doubts.py` and `witnesses.py` | Stricter than the excuses that they replace, which never ended. The excuse during `recover --force` lasts 30 s. The mended `KeyError` excuses nothing. |
| The history checker's rule for two unread saves, and its excuses | The rule is right, since docs/api.md counts a rank that has ended. The excuses are stricter, though the one for an outage still holds for most of a run. |
| `test_strangers.py` | As strict about who leads and what commits. That `status` names a coordinator outside `--store` was given up with the feature. |
| The ailing peer, `broadcast`, `recorded_training.py`, the example, `test_links.py`, `test_placement.py`, `test_fleet.py` | No limit or assertion was loosened, and `test_fleet.py` asks for more. The tests of `broadcast` went with the option. |

198 seeds with snapshots ran with the narrower excuse or its original form, and the check of abandoned steps. None broke either, which is too few to rule out a false alarm.

**Seed 3001 broke the rule for a first save, and the store was wrong.** A job reused a live launch's name and was refused. Before that, its agent had told it of that launch's last
snapshot commit, and the process remembered that step as its own. Its next `Checkpointer` then took the run over without having restored anything. A rank now remembers such a commit only once it has been admitted.

## A pin of four seconds in a network that stays cut

In seed 7000589 a restore that had to succeed raised `PinExpiredError`. The host's first request went to a standby that had just been cut off, and took 8 s to find the leader. A quarter of the seeds shorten
the pin from 600 s to 4 s and leave the timeouts of requests as they are, so the pin ran out, as the promises allow. The check of safety already accepted that. The check of progress now allows such a seed one
more launch, within the same time limit and the same bound on reads, and counts it as an excuse. Ending a relayed request as soon as the leader answers directly would save those 8 s. It was not built,
since a link that flaps could then end every request before its answer.
A second reader agrees that the old check was wrong, since the host was silent for 7.5 s, but found the new one too loose: the cut must now lie between one of the reader's hosts and a coordinator, and the first launch's reads are bounded too.

## Memory that waits for an operator

In seed 7002490 a dead job's snapshot could not be committed, because an operator had kept a checkpoint of the same step. The check demanded its memory back within 45 s. But the agents keep a snapshot for ten minutes
while the store refuses it, and that is right here, since `keep --undo` would let it commit. The check now excuses that one refusal, for no longer than those ten minutes.

## A host no longer gives up a snapshot that it may have reported

`test_a_snapshot_that_a_host_has_given_up_does_not_displace_the_one_before` had a host give up such a snapshot, which [it no longer does](snapshots.md#what-the-simulator-found). The same faults must now resume from that newer step.
The rule that the test protected, that a snapshot which is given up releases no other, has a unit test of the old name.

## Snapshots "with no fault", while an agent was still stopping

In seeds 208, 8007715 and 8009266 the storm had sent an agent SIGTERM, and it was still committing when the drill without faults began. It skipped the drill's snapshots, as it must. The drill now waits until such agents have exited, and fails if that takes more than 45 s.

## A job's own rewind, made with another object

In seed 8007210 a job restored step 7 and asked for a rewind to step 6, which the store made although the call never returned. The job then saved step 8 with another Checkpointer, and the check called that stale.
But the promise speaks of "somebody else's rewind", and says that such a Checkpointer counts as the same job. The check already pooled the restores of a whole job, and accepted the same calls on one Checkpointer, yet it compared rewinds by launch.
It now compares them by job, so it accepts this one case more, and an operator's or another job's rewind counts as before. Having the store refuse the save was not built, since the rule would then depend on how many objects a program uses.
`cases/test_first_save.py` has both cases, and shows that the check still catches a store that overlooks another job's rewind. A second reader agrees.

## A run of the history checker that has not met every case yet

A run of 81 faults broke no promise, but failed since it had met no rescue by a partner. Two runs of 171 faults had likewise met no flush. A fixed number of faults leaves that to chance.
A store that lacks one of the snapshots' cases now goes on, for at most half as many faults again. The floors are the same, those that count per fault grow with the longer run, and every added fault is judged too.
A second reader agrees with this change and with the two about an operator's kept step and a stopping agent. That reader noted that floors which only several stores must meet together can still be missed by chance, and that the drill does not see the memory of a refused snapshot come back.

## A change that too few nodes have, and a tie in `recover`

`test_with_every_disk_full_a_new_leader_restores_and_removes` expected `keep` to exit with 6, which says that nothing was done, although the catalog had the change. It now expects 3 and the same message.
The command now tries until its timeout, so the test uses the verb's default of 10 s in place of 120 s.
`test_recover_settles_a_tie_between_two_witnesses_unless_that_would_erase_a_commit` expected `recover` to succeed in the case where the store stayed stopped. It now expects a refusal there, and still checks that the commit can be recovered.

## Tests that put a proxy before etcd

`before_etcd` restarts the leader alone with a proxy's URL for its etcd. That now [looks like a copy](a-catalog-that-may-be-a-copy.md), so it first does what `recover --move-catalog` does.
It also waits until the standby's probe has passed. No fault, limit or assertion has changed.

A second reader finds this change and the two above it as strict as the old tests. The proxy's steps all come before any fault, `keep` must still give the same message, and the tie must still leave every acknowledged step listed.

## Snapshots whose copies differ, and restores that raise

`test_snapshots_whose_copies_differ_stop_the_job_and_close_says_so` and a test in `test_monitoring.py` took a snapshot of nine items that differed, and expected it to be whole and its commit to fail.
Such a snapshot [now fails at once](comparing-snapshots.md). Both tests keep their assertions, with copies that differ in one item of 16 MiB, which only a commit finds.

The simulator called any commit of a snapshot after an answered restore a violation. It now leaves out the restores that were [answered with an error](restores-that-raise.md). It reads those from the pins, and not from the rule's own count.
The two planted bugs that name the changed lines plant the same faults.

A second reader agrees. The case of nine items has a new test of its own, and the simulator excuses only restores that were refused or named a missing step. Its check of the ranks' own record is unchanged.
That reader found a third planted bug, the simulator's `rollback-keeps-snapshots`, whose text had come to match only the start of its line. After a restore that raised, it undid every save and not none. It now replaces the whole condition, and is still found.
The reader also checked `test_pipeline_stages_resume_on_any_split_in_one_read`, which now counts the reads where it forbade one kind of extra read. That is stricter.

## Killing torchtitan during a save

The first version of this test paused five of six nodes, let the job train one more step and save, and waited for the sixth node to have fragments of that save. It never had any.
The step took longer than the 3 s after which the leader takes a silent node for down, so the store rightly failed the save at once, and there was no save in flight to kill.
The test now holds back the fragments for those five nodes in a proxy, so the fault begins with the upload. Its workload, limits and assertions are the same.

A second reader agrees, and planted a bug that shows a step as the latest once its upload begins. The tests that kill torchtitan, JAX and Megatron during a save all failed on it, Megatron's only by the text of a warning.
With another bug, which failed the save before its upload, Megatron's test still got through its kill and both restarts, because `status` also lists a save that has not been opened. And with all nodes paused, none stores a part of that save before the kill.
That test stays as it is, and a new one beside it kills Megatron when one node has fragments of the save. It fails on the first bug.

## A duplicate that is lost between its check and the deletion of the other

In seed 10310044 node2 told node0 that its copy of a fragment was intact. Its disk was emptied 2 ms later, and node0 then deleted its own copy, which the auditor called a wrong deletion.
No store can prevent that, and the segment had its full width without node0's copy, so this is the loss of one node. Seeds 10003870 and 10103867 were alike, with a hung disk between the answer and the deletion.
The auditor now accepts one such deletion if the deleting node had asked about that very file, and the node that answered really had it, synced and intact, when it answered. Every other deletion is judged as before,
and a run prints how often this happened. The check does accept more than it did, and a second reader has agreed to that. The old check forbade what the design allows, which is to delete a copy once an intact one has been read elsewhere. The reader noted that a hung disk can make the gap between the two as long as it likes.

## Disks that were meant to have room for two saves

The aftermath "nearly full disks" took the size of a save from how much all disks grew during twelve saves. In seed 10111910 a rescue in another run retired five checkpoints meanwhile, so the disks got room for 1.2 saves.
It now adds up the fragments of its own run. In an undisturbed seed that gives slightly less room than before, as the record copies no longer count. A second reader agrees.

## Empty flat ranges

`Shard.flat` now gives one empty box for an empty range, where it gave no box. `test_the_boxes_of_a_range_hold_exactly_its_items` still requires every box to share the caller's memory,
except that one, which has no memory. A second reader agrees: the old test had no box to check in that case, so nothing that it forbade is now allowed.

## A run of the history checker now aims at the cases that it lacks

A store that lacked one of the snapshots' cases used to go on with the same workload, for at most half as many faults again. It now goes on for any case that it lacks, and for its share of the floors that several stores must meet together.
Meanwhile its launches are chosen to bring those cases about, for at most 500 more faults. No floor is lower, the floors that count per fault grow with the longer run, and every added fault is judged.
The floors on commits, restores and bytes never make a store go on. [The checker's page](history-checker.md#describe-changed-states-and-floors-that-are-aimed-at) has the new rules.

## `describe` and a save in flight

`test_describe_waits_for_the_save_in_flight` pinned a wait that [stopped a sound job](changed-states.md#describe-begins-the-restore), and that wait is gone. Its successor checks that `describe` does not wait for a save that lacks a rank.

## A rewind that the simulator counted once for each rank

In seed 13007106 one rank rewound to step 2, an operator then rewound to step 3, and only then did the launch's other rank make its call. The store rewinds once, at the first rank's call, but the check took the late call for a new rewind.
It now records one rewind for each launch and restore, as the history checker does. `test_late_rewind.py` plants a lost rewind of each kind. The old check missed the operator's, and the new one finds both. A second reader agrees.
## A restore between two samples of the faults

The excuse "two domains failed during the rescue" needs a sample of the real faults from within the restore, and the check took one every 0.25 s. In seed 13002412 all three domains were full for good,
the commit was stuck, and the restore took 0.18 s, so the check saw no fault. It now also samples the storage at the first message after a restore begins. The excuse's conditions are unchanged.
A new case shows that the leader's word is still no excuse with one full domain or none. A second reader agrees.

## Chunks that `show` counts

`test_show_tells_how_each_tensor_is_cut` gave each host 50 neighbouring slices, which are now [stored as one chunk](many-names.md#joined-slices). The hosts now hold the slices in turn, so there are still 100 chunks, and the assertions are the same.

## The drill that must blend two tries at a step

Every state of the history checker now has tiny copies, and comparing those failed the save that the planted `blend-after-rollback` had blended, so the judge saw other violations but not the blend.
One drill now lets its copies differ, and the bug is caught within ten faults. A second reader agrees: every other run still compares copies, and the judge is unchanged.

## A rescue in a store that should be idle

In seed 14004238 the store committed a killed job's snapshot at its second try, within the 10 s in which a check allows only two writes to the catalog. The rescue was right, so the check was wrong to call that store idle.
Our first replacement watched for 10 s more. A second reader showed that it let a planted fight of 19 s pass, and proposed to allow only the rescue's own writes.
The check now subtracts four writes for each rescue that commits in those 10 s. In that seed it fails on a planted write every second, and on one every 3 s.

## The changes since 9c4015d

A second reader, who wrote none of them, read every change to a test, check or excuse that existed on 9c4015d. Each page in `bugs/` has its author's reasons.
"Narrowed" means that the change was needed but allowed more than it had to, and that the reader has made it stricter.

| Change | Why the old one had to go | Verdict |
|---|---|---|
| `test_etcd_outages.py`: the tests of the shortcut | They required a member to vote while another was silent, which an old disk can do too. | Narrowed. The faults are the same, and all three members must now have the write. But the new tests looked only once at a member that waits, so one now watches it for 8 s. |
| `test_imports.py`: more than 36 puts | With three nodes lost, 36 is the right number. | As strict. The count was there to show that segments were given up, and nine distinct segments show that directly. |
| `test_node_registry.py`: the oracle of `unplaceable` | It counted two copies of one fragment as two places. | Accepted. It still demands equality. With duplicates it takes the product's choice of copies, whose validity and size the same test checks by brute force. It does not check that this choice leaves the most room. |
| `test_cloned_store.py`: `--force` lists no deletion | A commit that only a left-out node knows must be listed. | As strict. The list is exact, and the plan still takes nothing from that node. |
| `test_stuck_commits.py`: a restart goes back after 35 s | That was the loss of a held snapshot. | Stricter, with a bound on both sides. The four delays tested a sampling of the check that is gone. |
| The drill "host and partner": 15 s from the restart | Silence before a restore must not count. | As strict as that rule allows. The store needs 10 of the 15 s. |
| The drill "memory given back" (seed 41003614) | A damaged mirror is no copy, and the silent host may return. | Narrowed. It left out every copy that the agent had given up for any reason. It now leaves out only a damaged one, and not if both copies of the part are damaged. |
| Simulator: "every copy of a part lost or out of reach" | It counted any two hosts, and silence before the restore. | Narrowed. The new one counted from the start of any other restore of the run, so one that never returned let faults from long before the snapshot count. As before, nothing counts until 10 s before the job's failure. |
| Simulator: "snapshot would replace a kept step" | It rested on the leader's word alone. | Narrowed. The new one also held if the step was kept only after the restore, or if the job could overwrite it. It now needs both the catalog's list and the refusal. |
| Both checkers: full disks for five minutes | Two ailing domains at any moment were an excuse. | Stricter. Two sick domains are still enough, however many others are well. |
| Simulator: no excuse for an arena that a save took, a lost catalog, a restore of a missing step or a late rank's admission, and no replacing of a step that was kept after a rewind | Each hid a bug. | Stricter. |
| Both checkers: a save may be skipped for snapshots | Never skipping it lost the held snapshot. | Narrowed. Two snapshots in flight, or one failed mirror, were enough even with an arena free. There must now be three snapshots that can need one. |
| The planted bug `save-skipped-for-snapshots` | Its line is gone, and its behaviour is now partly right. | Accepted. It skips a save that has a free arena. |
| Simulator: `close` after a skipped snapshot | It accepted silence. | Stricter. |
| History checker: `close` may raise for a skipped snapshot | That error is now right. | Narrowed. The error also lifted the claim that `close` has committed the newest whole snapshot. That claim holds again, and two stories show it. |
| Simulator: a snapshot may commit after a restore that raised | Discarding it was the bug. | As strict. A commit after a restore that returned on any rank is still a violation. |
| History checker: a rewind may be refused for lack of witnesses (new) | 9c4015d refused it too, but no fault had taken most nodes away. The refusal costs only time, and limits.md now states it. | Narrowed. It held throughout outages that spare the nodes, and now covers only their opening pause. An operator's rewind that is refused so, without `overwrite`, must also have no effect. Five stories show both. |
| History checker: paused hosts need 5 s, and paused nodes or a save that fenced nobody excuse nothing | They hid lost snapshots. | Stricter. |
| Simulator's auditor: `rm` beside a stuck commit | That `rm` used to wait, and its checkpoint is not one that the commit retires. | As strict. What the commit retires is protected as before. |
| `test_links.py`: `Waiter.bytes_moved` | Admission now asks for it. | Narrowed. A frozen host also crawled, so its test no longer depended on `idle_seconds`. The stand-in now never crawls, like the simulator's. |
| `intruder.py`, `test_fuzz.py`, `test_security.py`, `test_tls.py`, `test_recover.py`: tags and write keys | The protocol has changed. | As strict. Every frame that is sent after a handshake has valid tags, so it still reaches the parser and the handler. A job may now `Ping` a node, which hosts need. |
| `test_copies.py` and `test_snapshots.py`: copies that differ | They expected a blend to commit, or a snapshot to be held that could not commit. | Stricter, but one had dropped its assertion on the outcome. It now requires "failed". |
| The tests of a save with no arena, and two of `flush` | They demanded that a save takes a needed arena. | As strict. The scenes are kept, and a new one has the old race. |
| `test_snapshots.py`: a restore that raised, and the warning of `close` | They expected the loss, and a warning alone. | As strict. The error is still demanded where a rank has returned, and `test_closing.py` has the unread skip. |
| `test_monitoring.py`: a failed commit is counted | Its way to make one fail was a bug. | As strict. The count must equal that in the log. |
| `test_node.py`: a shortage in `inspect` | "Not intact" was a wrong answer. | Stricter. |
| `test_snapshots_mended.py`: the stand-in for `Records.update` | It crashed on a change that is a `partial`. | Mended by the reader, with the same assertions. |
| `test_after_trouble.py`: the memory of a snapshot that lacks a host is freed after an hour (a new test) | Ten minutes lost the snapshot of hosts that were only cut off. | Accepted, as a recorded cost. The drill's own limit is still ten minutes. |
| `test_sick_disks.py`, `test_forgery.py` and `test_rehearsals.py`: their set-up | A command line has changed, a buffer was freed too soon, and a helper has a new option. | The same assertions. |
| `leader/test_catalog.py`: its etcd has no gate | Beside a gate, the member that hangs up is now shunned, and would not be tried. | The same assertions. |
| `trainers/conftest.py`: an expected failure is no skip | pytest reports it as one. | As strict. It must be strict, and must have run up to the error that it names. |
| Simulator: a damaged piece in a mirror, and the planted `new-leader-awaits-no-hosts` | The check is an addition, and the planted line has changed. | Stricter, and the same bug. |
| One thread for each gloo group | The race is in torch. | Accepted. No assertion has changed, but no test has torch's two threads any more. |
| `test_sharing.py`, `test_planner.py`, `test_many_names.py`, `test_rebuild.py`, `test_placement.py`, `test_node_health.py`, the simulator's worker, network and etcd, and the planted `restart-does-not-wait` | Signatures, addresses and lines have changed. | The same assertions. |

Two older excuses of the history checker were wider than the store needed, and [were narrowed later](narrower-excuses.md), when those edits also got their reader.

Two benchmarks had to follow, with the same measurements and limits: `repair.py` reads named addresses, and `trainer_torchtitan.py` has `tests/support` on its path.

## The planted bugs after these fixes

| Planted bug | What had happened | Change |
|---|---|---|
| The simulator's `new-leader-awaits-no-hosts` | Its line had changed, and its text had come to match the start of another line. The copy did not compile. | It again removes the line in `resume` that makes a new leader wait. That alone no longer loses the snapshot, since `may_hide_a_save` now waits too, so the bug is planted in both places. In a script that cuts the hosts off from a new leader for 2 to 7 s, one edit lost none of six snapshots, and both lost all six. Even so, 37 seeds and 65 drills with a lost leader did not show it, since in those the old hosts find the new leader about as soon as the restart does. So this hunt now ends with one more drill, in which they are late. That ending has no weight, so no seed draws anew, and `test_late_hosts.py` runs the drill on the sound store. |
| The simulator's `mirror-not-checked-on-arrival` | Its hunt took 43 seeds, which was over ten minutes on a crowded machine. The bug is still real: in a script, a restore returns garbage. But a seed showed it only if a mirror was damaged on its way and its source was lost before the next snapshot. | The bug, its pattern and the seeds are as they were. A new check, "wrong bytes in a mirror", fails as soon as a partner counts a piece that the network has damaged. It draws no random number, and the hunt now takes 14 seeds. `test_damaged_mirrors.py` fails with the bug too. |

## The last changes

Another reader, who wrote none of them, checked these.

| Check | Verdict |
|---|---|
| The auditor's allowance for a checkpoint that is spared beside a stuck commit | The change was needed. It did not require that an `rm` had made the room. As the reader proposed, it now holds only for a write that removes a checkpoint. The checks of loss stand. |
| The bytes that JAX's processes read | It is as strict, together with the new test of three processes. |
| The command line in `test_unexpected_errors.py` | No assertion has changed. |
| The simulator's check of damaged mirrors | It is stricter, and draws no random number. |
| The planted bug `new-leader-awaits-no-hosts` | It is acceptable, but broader than it was, since it also removes the wait of `flush` and of ordinary saves. |

Two more tests had only their set-up changed, and a second reader found them as strict. The stand-in agent in `tests/support/true_size.py` has a peer server, and the leader that `test_failover.py` runs in its own process now hears the nodes' heartbeats.

## A rewind that is refused in a partition

`test_the_promises_hold_when_whole_domains_fail` failed on fc82770, because an operator's rewind was refused for lack of witnesses. The only coordinator had been cut off with one domain, and a second domain was down.
So the refusal was right. The checker allowed it only in a fault of the kind "outage". It now also allows it while a coordinator is partitioned or paused, or two nodes or domains are away together, and for 10 s after.
Four stories show the rule, and the failed record passes with it. The test's faults, seed and workload are as they were.

A second reader agreed that the check was wrong, and that the excuse can hide a needless refusal but no loss or wrong answer. It was narrowed after that reading. It is still wider than it need be, since a standby counts, and so do two nodes of one domain.
A refused rewind was checked to have no effect only if it lacked `overwrite`, and this one had it. [All but the standby has been narrowed since.](narrower-excuses.md)


## A poll that closed the gap before the test looked

`test_an_emptied_node_does_not_keep_the_record_of_the_store_without_those_of_the_runs` empties a disk as the store's record is sent, and killed the leader 20 ms later, so that no poll would mend the disk. In about one seed of ten, on 9c4015d too, a poll fell into those 20 ms.
The node then rightly had all records, and the test failed. It now pauses the leader as soon as the record is sent. Its seed and assertions are as they were, and both of its cases fail if the node's check is taken out.

Three more tests had only their stand-ins changed. The status in `test_drain_verb.py` has warnings, the leader in `test_slow_leader.py` issues tickets, and the planted `rewind` in `test_late_rewind.py` takes keywords.

## Checks of snapshots that were given back or stranded

The fixes for [a restore that raised](bugs/raised-restore-and-lost-host-lose-a-snapshot.md) and for [hosts that are cut off](bugs/cut-off-hosts-cost-a-held-snapshot.md) each widened a check of the simulator.
A tester who wrote neither read them, and found both wider than the fixes needed. A second developer read the tester's narrower checks, and applied them unchanged.

| Check | What it let through | What it requires now |
|---|---|---|
| A snapshot that commits after a later restore was answered | That restore could still return afterwards, which hid [a wrong answer](bugs/rollback-returns-after-its-snapshot-committed.md). | It returns on no rank, before or after the commit. |
| When a restore counts as abandoned | It was enough that any other launch began to restore. | The job has lost a rank, or the other launch's restore has waited for 5 s. |
| A snapshot that lacks a part and stays in memory | Any that had once been whole could stay for ever. | Beyond ten minutes, the launch is not fenced and the leader still lists the snapshot. |

`test_record_format.py` counts one more field for format 4, which has not been released.

## The changes since cc5024c

A reader who had written none of them checked these, up to 595cfb8. Verdicts compare with cc5024c, and come from reading unless they name a run or a planted bug.

### The fault checks

| Check | Verdict |
|---|---|
| The history checker's excuses for an outage, a lost catalog, a rewind without witnesses and a skipped snapshot | Stricter. Each new condition implies the old one. |
| Its excuse for an overloaded machine | Stricter, although it is new: it holds only between a fault and the next commit, where any timeout used to pass. A store that spins could excuse itself with it. None of six records used it. |
| Its excuse for a new leader's minute | **Looser, and narrowed.** The wait and the error are documented, so it is needed. But it counted the minute from the fault alone, so a launch that came later could be given up early. It now also counts from the launch, and two stories show that. Five records still pass, one of which uses the excuse, and the record of the bug still fails. It hides no wrong step. It does not ask whether the rank was lost before the new leader heard it, and any cut from a coordinator counts, since a leader may give way for its hosts alone. |
| Its excuse for full disks now counts domains as well as nodes | Looser in form only. It takes five minutes, and the checker fills no disk for more than 8 s. |
| Launches that aim at a save behind snapshots take one snapshot, and not four | **An easier workload, and accepted.** Launches aim only after the planned faults, so the planned run is as it was, with its bursts of four. The floor and the judge of skips are unchanged, and the skip after four snapshots is documented. The floor no longer shows that a save ever commits behind more than one. |
| The simulator: flipped bits, copies out of reach, five minutes without a commit, and the incidents that now look at their jobs' errors | Stricter. |
| The simulator: a host lost after its job's restore had raised | Stricter, but **wider than it needed to be, and narrowed.** It excused the whole of [a bug that has been fixed](bugs/raised-restore-and-lost-host-lose-a-snapshot.md). It now holds only if the catalog had allowed that restore to return. A planted leader that never gives a snapshot back passed before, and is caught now. |
| The auditor joins pieces with the store's own `pieces.join` | As strict. It reads the pieces from the catalog itself, and the result must pass the record's checksum. It caught three planted bugs: pieces in use that are deleted, pieces in the wrong order, and a `join` that returns the head. Only `test_large_records.py` has records that are large enough for pieces. |
| The simulator adds up the nodes' lists of changes, has a fixed amount of free memory, and replays more failures | As strict. No draw has changed, and a violation counts whether or not it replays. |
| The soak fills etcd's log after the warm-up, with entries of the real size | As strict, with the same limits, faults and seed. The old filler made a bounded log look like a leak. |
| The soak leaves out the holes in Go's heap | **Looser, and narrowed.** Live objects count in full, but holes could have grown without any bound. The whole resident memory is checked again, in a line of its own that allows 20 MB where the old one allowed 1 MB. That is still looser than at cc5024c, and it is a figure taken from the runs that failed, which grew by 10, 12 and 19 MB. What justifies it is one run of 2,400 saves that levelled off. |
| The soak counts the database's bytes in use, and not its file | **Looser, and put back.** The file's size had not failed. Both are now checked, with the old limit. |

**The soak on etcd [failed its one run](bugs/etcd-soak-does-not-level-off.md) after this,** on both of those lines and on two that the reader had not touched. The simulator's seeds 0 to 168 pass with its narrowed excuse.

### Other tests

| Test | Verdict |
|---|---|
| `needs_gate=False` and `--own-etcd` in the simulator, `test_catalog.py`, `test_etcd_ports.py`, `test_etcd_member.py` and `test_strangers.py` | As strict. Each talks to an etcd that has no gate, and no assertion has changed. Without the option, the strangers would be refused before the check that is under test. `test_in_the_middle.py` keeps the default. |
| `test_a_standby_without_etcd_does_not_found_a_second_store_on_new_nodes` | As strict, but it would also have passed over a folder that was only half removed. **It now passes over only one that does not exist.** |
| The adapter's case in `test_long_values.py` | Stricter. It also asks for the reason. |
| `test_such_keys_…` for JAX | As strict. The old body is kept as an expected failure for earlier versions' saves, and a new test really saves with another Checkpointer. |
| `test_memory_is_not_freed_under_an_overlapped_copy` | Stricter. The case that was expected to fail must pass, and two are new. One of those is expected to fail. |
| `test_large_records.py`: the limit and the warning | As strict. The assertions are the same, and the first now runs against both limits. |
| `test_a_run_can_keep_a_year_of_commits` | **Looser, and mended.** It scaled the year and etcd's limit down by 256, but not the record's new bound, so it would have passed with a bound far too small for a year. It now scales that too, and passes. |
| `test_record_format.py` | As strict. It has a count for the new format, and the released one is unchanged. |
| `test_nodes_that_were_drained_long_ago_do_not_outvote_the_real_ones` | Stricter. Its steps and assertions have moved into helpers unchanged, and its second case must now pass. |
| Three cases that expect a stranded snapshot's memory back, in `test_after_trouble.py`, `test_snapshots_mended.py` and `test_serving.py` | Looser, and forced: [the rule changed](bugs/cut-off-hosts-cost-a-held-snapshot.md), so they first make memory short. None waits longer than it did. |
| `test_an_emptied_node_does_not_keep_the_record_of_the_store_without_those_of_the_runs` | As strict. Its timing has changed, but only so that no poll mends the disk before the test looks. |
| `test_restore_partitions.py`, `test_exits.py`, and the tests that lost an `xfail` mark | Stricter. The first keeps its seed and adds five. |
| The stand-ins in `test_slow_leader.py`, `test_meanwhile.py`, `test_drain_verb.py` and `test_late_rewind.py` | As strict. |

## The changes since 12cfd57

A reader who had written none of them checked these. Verdicts compare with 12cfd57, and come from reading unless they name a run. Each test that was mended passes. One case of a failing leader first showed a bug.

### The fault checks after 12cfd57

| Check | Verdict |
|---|---|
| The history checker's excuse for an outage in a join or a restore | Stricter nearly everywhere, but **looser at its end, and mended.** The gap of 5 s also counted after the last fault had healed, so a long fault excused an error for 25 or 40 s, and not 20 or 35. The earlier rule must now hold too, and a story shows that. |
| Its excuses for a command, for a wait for another launch, and for a rewind without witnesses | As strict, and stricter for standbys. The last also holds for a coordinator with no memory or descriptors, which only `--hardships` brings about. |
| Its new excuse "server's shortage" | It was added after a run had failed. The error is the documented one, and it hides no wrong answer. But it was **wider than that run needed, and is narrowed:** one node's shortage also excused a restore, which must go around a node. Now only a coordinator's does. |
| Its claim on a snapshot behind a restore that raised | Stricter. Any later restore used to lift the claim. |
| Its new kinds of fault | As strict. Without the option, the kinds, their weights and the draws are the same. |
| Three stories and the test of the share in `test_history_excuses.py` | As strict. The narrower rule forced them, and the old bounds are still tested on the wait for another launch. |
| The simulator's fixed amount of free memory | As strict. It hides one more limit of the real machine, so that seeds replay. `test_strict_overcommit.py` has that limit. |
| The planted `no-witnesses-awaited` and `former-quorum-let-go-early` | The same bugs, on lines that have changed. The first now also skips the polls that rule out a rival, but its hunt still asks for an unwitnessed commit. |

Four records of real runs were judged again with both narrowings, and none has a new violation.

### Other tests after 12cfd57

| Test | Verdict |
|---|---|
| The checks that came to use `bytes_held_on`, in `test_stranded.py`, `test_after_trouble.py` and `test_snapshots_mended.py` | Forced, since a parked snapshot keeps its launch. Those that ask for memory to be held are stricter. The four that ask for it back were **looser, and are mended:** they would have passed with a launch or a part that stayed for no reason. `has_freed_all` allows only parked parts, with no arena. No wait has changed. |
| `carry` in `test_extra_state.py` | **Looser, and mended.** It hid Transformer Engine from every save, so a save that refused a sound state would have passed. Now only a state that the restore must refuse is saved in that way, as in `test_megatron.py`. |
| `test_neither_leader_gives_an_older_step_…`, which replaces an expected failure | Stricter about answers, since it asks both leaders, with the job on either side. **Looser about time, and accepted:** the successor must commit only once the partition has healed. One of the two leaders must wait, and [another case rules out the old one](bugs/a-new-leader-does-not-displace-the-old-one.md). |
| `test_failing_leaders.py` (07d0e41) | It dropped the two cases in which large packets are lost both ways. Both pass, and **are back.** A later fix added a standby that lacks a node, and moved the test from three domains to six. It now has both sizes. With that standby, the case that is back **showed [a bug](bugs/a-failing-leader-starves-the-standby.md), which is fixed.** |
| `test_nor_does_it_go_back_to_the_step_of_a_rewind_that_was_undone` (11167d4) | The dropped assertion was wrong, since the list still names the removed step. **It now asks that no remaining step is abandoned.** |
| `test_silent_readers.py` | As strict. A reader's end is recorded in another way, and the counts are the same. |
| `test_more_ranks_divide_the_keys_that_one_has_saved` | Stricter. The case that was expected to fail must pass. |
| The tests that lost an `xfail` mark: the jumping clock, two empty etcds, the term that no disk could store, the held snapshot on hosts that lack memory, the padding of declared replicas, and the write through NumPy | As strict or stricter. Each keeps its scene and its assertions, and the first two have more. |
| `test_no_leader_waits_for_a_rank_that_has_closed` | It has five moments for the restart, and a node restarts too. Its 30 s had come to count from the first restores, which was **a little looser, and is mended:** they count from the launch again. The other cases of `test_one_answer.py` are as they were, or have more restarts. |
| The expected failure for a restore that returns on a worker that has hung up | Replaced, and as strict. It dropped a message that had been sent, which a socket does not do. Now the send fails, in six simulated cases and with real processes, and there must never be both a return and a commit. The simulator's worker has its own copy of the client's loop, so only `test_returning.py` tests the real one. |
| `test_rewind_fences.py`: a rewind after a job that has ended | It had to return without witnesses, and must now be refused. Forced, since that job may only be cut off. The cost is recorded. |
| `test_unversioned_writes.py`: shared memory and shared files | **Looser, since the fix was partly taken back:** it failed sound saves. These writes were missed at 12cfd57 too, and are a known issue. The case of a shared file had been dropped, and is now an expected failure like the other. |
| The planted `no-redundancy-check` and `manifest-not-checked`, and the simulator's worker | The same bugs, on a call that has one more argument, and the same draws. |
| `test_operating_in_trouble.py`: a backup, and an import that is stuck | As strict, and each has a further case. The backup's job now keeps one step, and the import has the same 590 s. |
| The tests of retention, quorums, domains and the adapters | Only additions. No benchmark has changed. |

### The last changes before 12cfd57

These had had no second reader.

| Test or check | Verdict |
|---|---|
| The narrowings of 700c3cc and a7506df | Stricter. Each only adds a condition, a line or a story. The soak's 20 MB for holes stays as loose as the section above says. |
| `test_the_only_leader_lists_its_steps_though_many_nodes_have_died_at_once` | **Looser, and mended.** Its five cases had moved from one coordinator to two. They now run with both. |
| `test_it_needs_an_operator_for_that_if_the_few_that_are_left_were_restarted` | It has two coordinators, since a lone one now serves there. What that costs has an expected failure beside it. |
| `test_readers_of_one_rank_mix_no_tries_though_one_rank_has_often_evaluated` | **Looser, and accepted.** A snapshot may end as "staged", which depends on a race that no rank can wait for. The job must then be told, and the test now also asks that the step is not committed. The promises did not name that outcome, and now do. |
| `test_honest_arrays_come_back_as_they_were` | Stricter. It compares with what was saved, and not with what Python's unpickler makes of it. |
| `test_keys_that_look_like_positions_are_saved_with_a_mark` | Stricter. It still finds the mark, and asks that `describe` hides it. |
| The check that FSDP's tensors are known after `gc.freeze()` | It went when that fix was undone (1253a0f), and is back since 8d68513. One of two expected failures for frozen modules went too, and the other shows the same bug. |
| The tests that lost an `xfail` mark with the fixes to pickles, padding, silent evaluators and cached plans | As strict, with the same bodies. |
| `test_record_format.py`, `test_stored_records.py`, `test_etcd_member.py` and the stand-in in `test_meanwhile.py` | As strict. Format 4 had not been released. |

## Seed 36330057

On e70d2184 this seed failed its check of progress, "hosts split between coordinators". The check was wrong. The seed cuts the pin from 600 s to 4, and the writer's host waited 8 s on a route that had just been cut, so its pin expired as documented.
The check already let its reader start one new launch in that case, within the same time. The seed's reader had run on another host, so the writer was the first to meet the cut. The writer now has the same excuse, on the same conditions and with the same limit.
Its second reader found it slightly looser, since both may now be excused in one probe, and justified. The seed passes with it on e70d2184.
The same reader found the case that 8b7865d7 replaced in `test_raised_restores.py` as strict on the outcome, though its fault is another: news that was sent but not read is no longer tested. Another found the two tests that 6b2b7f84 changed as strict as before, and a third the test of an emptied node that 967234a8 changed, which four planted bugs fail or pass just as before.

## The changes since c235b14

A reader who had written none of them checked the edits up to f48705f, and found no limit, timing or seed loosened. The test of a kept step in `test_snapshots_mended.py` now keeps the step after the snapshot, since the snapshot would otherwise fail. A tester found that two tests in `test_parking.py` no longer reached their cases, and they were replaced.

Two tests failed on ee4e09c because a fix had changed the behaviour. The test of counted snapshots in `test_monitoring.py` now keeps the step after the snapshot too, and has `flush` make the commit that fails. The test in `test_transfer_dtypes.py` now saves a dtype in the encoding that an import writes, and still compares every byte.
