# Unit and real-process tests that the fixed voters replaced

| Test | Why it was wrong now | What took its place |
|---|---|---|
| `unit/test_quorum_rules.py`, and the three tests of witnesses in `test_domain_rules.py` | They tested the arithmetic of witnesses, which is deleted. | `test_majority.py`. The old release's record is in `test_recovery_plan.py`, and random rollbacks are the simulator's. |
| `unit/test_record_versions.py` | Polls no longer carry versions. | `test_node_records.py`: a lost file begins a new life, and the leader lists the node anew. |
| `unit/test_recovery_plan.py`, and the pure tests in `test_cloned_store.py` | They tested a vote between histories. | The new `test_recovery_plan.py`. A tie without a catalog, and one node of a later term under `--force`, now need consent to each checkpoint that they would give up, where they were refused or outvoted. |
| `test_witnesses.py` (now `test_voters.py`): nodes die, or turn read-only, one after another | Dead domains keep their seats. | They die until none is spare, are drained, and more die. A seat moves from a read-only voter and from dead ones. |
| The same: every disk refuses writes, and restores and `rm` go on | That was the exception behind two wrong answers. | `test_without_a_majority_all_waits_but_the_snapshots`. The test on really full disks stays, and now has `rm --all` too. |
| The same: saves fail when most disks do; `no_failover`; two of six die with the leader | Saves wait, and four of six serve. | The save commits after `recover --force`; `no_spare_voter`; two dead and one emptied. |
| The same: long dead nodes and an old catalog | They now leave the list by a drain. | The same story with drains. It no longer runs `recover` before any of the later voters is back. |
| `test_recover.py`: a commit on two nodes of six; `--force` with two dead | A commit needs four, and two dead need no force. | A commit on four, of which two lose their records; three dead. |
| `test_commit.py`: not reported before two nodes have it | It takes a majority. | Not reported while three of six have it. |
| `test_commit.py`: one node down at the commit, and another at the restore | Three or four nodes then have no majority. | The first comes back, without fragments, once the second is dead. Each round has a new step, so repair cannot help. |
| `test_cloned_store.py`: a clone's node at a change of leader; a node of a lost term | A node that knows more at a start stops the store. | They run `recover`, and still require that the clone's files and the real steps are unchanged. The recovery has `node-4` up, since it needs four of five. |
| `test_cloned_store.py`: a leader that most nodes have not heard of restores | It must not. | It does not serve. |
| `test_node_folder.py`: a copy that is lost during its sync is written again | The node no longer tries twice. | It is refused, and is stored when the leader repeats it. |
| `test_domains.py`, `test_stragglers.py`, `test_sick_disks.py`, `test_repair.py`, `test_removal.py` and `test_status.py`: those that lose half of the voters | The store then waits. | They require that `status` says so, run `recover --force` (`Cluster.give_up_lost_voters`), and assert what they did before. Where a domain is down, the further dead node is one without a seat. |
| `test_domains.py`: plain `recover` without one of three domains | It needs three of three. | It refuses, and `--force` finds the commit. |
| `test_sick_disks.py`: three or four sick disks of six | They leave no majority. | As many sick disks among seven and nine. |
| `test_status.py`: a healthy store of two nodes has no problem | It is warned that it has no spare voter. | It has three nodes. |
| `test_verbs.py`: a drain ends though no node gets its last record | It is not reported before a majority has it. | That record is held back for 3 s, and the command must bear with that. |
| `test_stragglers.py`: two ailing nodes and one more are dead at the restore | Three of six are no majority. | One comes back without its fragments. A forced recovery will not do: the small manifest also goes to crawling nodes, so three losses exceed its parity, and the test has always read it from the leader's memory. |
| `simulation/cases/test_snapshots_mended.py`: a failed upload is not taken for a lost host | Every sync failed, so the abort could not be recorded. | Only the syncs of fragments fail. |

## The second reader's verdict

Accepted. The replacements assert what their predecessors did, after the step that the new rule requires. Four more tests had been missed:

| Test | Change |
|---|---|
| `test_status.py::test_only_the_standby_is_asked` | With two of three nodes dead, the leader now answers and names them. The test requires that, and kills the third for its old assertion. |
| `test_unexpected_errors.py::test_after_the_catalog_has_the_commit_it_does_not_fail_the_save` | Its function is gone. The bug is now planted between the catalog's write of the commit and the voters', and the test requires that it has struck. |
| `test_stored_records.py` | A commit no longer has the run twice. The bounds are the same. |
| `test_node_records.py`, on a full disk | It made the disk smaller than what was on it, since it did not count the reserve. The disk is now exactly full. |
