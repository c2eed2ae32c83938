# Simulator cases and checkers' rules that the fixed voters and the new election replaced

Files are in `tests/simulation/cases/`, without their `test_`. Many old cases paused a leader inside a method that is gone. The new ones pause it at each stage's first message.

## Cases

| Old | Why it was wrong now | New |
|---|---|---|
| `stale_leaders`, `woken_leaders`, `stale_reports`, `overlapping_terms`, `overlooked_changes`, `unmarked_changes`, `unfinished_changes`, and the rivals of `undisturbed_nodes` | They needed a list that shrinks by itself, or a successor that serves on disks which cannot store its term. | `rival_leaders`: still at most one of two leaders commits or names a step. The list changes by joins and drains. `rivals.py` draws such stories at random. |
| `unmarked_changes`: a forced recovery on three of seven nodes, beside a successor with the other four | A forced recovery beside a leader that has a majority is outside the fault model. | The same on three of six. |
| `displacing`, `largest_server`, and those of `stale_leaders`, `undisturbed_nodes`, `serving` and `told_the_truth` that serve with half of the nodes or on read-only disks | The store waits then. | `majorities`: it serves with a bare majority, waits with one fewer, and names the lacking. |
| `no_trace_left`, `undone_settling`, `replaced_nodes`, and the undone pins of `one_answer` | Pins and removals now reach a majority, so a rollback of one is noticed. | `old_catalogs`. A late rank must get its fellow's step, where an error was allowed. |
| `no_trace_left`: two old disks of three, a silent node and an old catalog (expected to fail) | It is outside the fault model. | Deleted. The cases in which one node that answers knows more remain. |
| The musters of `one_answer` | A new leader waits for no rank. A rewind without a majority waits, and is not refused. | A silent fellow costs no wait. The rewind is made once, for both ranks. |
| `stuck_commits`, `rm_beside_a_stuck_commit`, `verbs_on_full_disks` | Full disks take records, and nothing is served beside a commit that waits. | `full_disks`. Other files that need a waiting commit turn the disks read-only. |
| `rewind_fences`: a rewind that fences nobody needs no witnesses | There is no exception. | Deleted. |
| `recovery`, `recovering_as_nodes_start`, `slow_recovery`, `verbs_in_doubt`, `forced_recovery`, `change_mark` | Commits on two or three of seven nodes, and the change mark, are gone. | `recovery` and `forced_recovery`, with a bare majority in their place. Two of three voters now need `--force`. |
| `terms_of_one_number`, and the clones and ties of `no_loss` | A node that knows more at a start stops the store, and is not outvoted. A term cannot reach only one of two voters. | `foreign_disks`: it stops no leader that serves, and `recover` deletes nothing on its word. |
| `missing_steps`, `verifying_in_trouble`, `told_the_truth`, `outages`: three or five of six nodes die, so that a step is unreadable | No majority was left to answer. | A seventh domain joins first, and three die at once. |
| `imports`: three of six die in the upload | The commit waits. | It must not end until they are back. |
| `cases`: two crawling disks and a failed one, of five | A majority includes a crawling disk. | Only their fragments crawl. The bound is the same. |
| `large_records`: etcd refuses even the smallest pieces | It relied on a commit being twice the size of other writes. No etcd that takes a claim does that. | Deleted. The case with the record's own bound remains. |
| `../test_excuses.py`: two of three nodes are empty | The leader could not begin. | One is empty. |
| `partitions`, `failing_leaders`, `integration/leader/test_giving_way.py`: the hold-off, and a move for one node | Both are gone. | One node moves the lead never, two domains do, and a flapping host between parted coordinators moves it each time. The pure tests are in `unit/test_resigning.py`. |

## Checkers

| Old | New |
|---|---|
| `witnesses.py`: a commit is on two or four domains; a term hears all but one or two; lists overlap. `--force` excused all three. | `majorities.py` and `durability.py`: a majority, for pins, removals and save ids too. Nothing is excused after the forced term has begun. |
| Every serial below `next_serial` that is not live counted as dead. | Only one that a stored record had as live. Saves that were open at a forced recovery may stay on the disks. |
| A clone's node excused "catalog lost" only while half of the nodes lacked records. | It always does, until it has stopped. This is weaker, as the rule is. |
| The store had to serve after any storm. | The operator runs `recover --force` if the disks show that too few voters have their records. Nothing may be lost by it. |
| "Two machines lost in a save" ran on four domains or more. | On five or more. With four, the save waits. |
| The history checker excused a rewind refused for lack of witnesses, and a restore that waited for a muster. | Both are violations. |
| Nine planted bugs in the witnesses, and "copy-believed" | `planted_voters.py` has twenty. |

## The second reader's verdict

Accepted, after the repairs below. I compared the names of all deleted tests with the new ones, and read the new cases. Each deleted case of a loss or a wrong answer has a successor, or is outside the fault model.

- **The seventeen planted breaches had never run.** Nothing imported them, and three no longer fitted the source. All are now caught, with three more: an empty voter that is refilled without a roll call, a term that begins without one, and a voter that takes an equal term.
- `test_no_job_may_use_its_name` had gone, though the name is still refused. It is back in `test_old_catalogs.py`.
- `deaf leader` raised three false alarms in 3,000 seeds. A disk had turned read-only between the rename of the store's record and the sync of its folder, and the check took that voter for empty. It has a whole record with and without a power cut, and the check now requires just that.
- `test_the_agents_free_a_snapshot_that_a_serving_store_cannot_commit_and_nobody_comes_for` fills the disks. Read-only ones now stop the store, and `test_a_dead_job_s_snapshot_outlasts_any_wait_for_such_disks` requires that the snapshot stays.
- `test_repair_leaves_room_for_the_next_saves` killed two nodes within 10 ms of a commit. Repair leaves a new commit alone for a round, so whether the older ones took all room was a race: 4 of 6 seeds passed. It now waits for that round, and 10 of 10 pass with the same assertions.
- `test_a_restore_times_out_if_the_store_never_serves_for_long_enough_to_give_hosts_up` was right, and [found a bug](../bugs/restore-outlasts-its-timeout.md).

These changes keep the storm within the fault model. They take cases away. Second readers have accepted them all. The last one removes only a wait that the fifth promise documents, and the restores on full disks keep their limit.

| Seed's story | Change |
|---|---|
| Three of six voters were put back to before the last term, which a fourth had missed. The leader took its intact catalog for a clone's, and `recover` passed over that term, which had no commit. | In each term, only one disk goes back to an earlier term. Any number still go back within it. |
| A drain had left two domains, and the aftermath then replaced one voter's disk. The store waited, as it must. | That aftermath needs three domains. |
| Two of four voters lost their records while the list shrank to three. Both had stored the change, but the leader had not heard so, and waited. | The operator may run `recover --force` if the list before the last change has no majority either. |
| A host failed a save while there was no leader, its rank finished, and the host was lost. The other ranks waited for their deadline. | That counts as a wait which only the job's own limit ends. |
| An agent found a dead job's snapshot in its files just before all disks were filled, and a reader waited for that rescue. | That aftermath first starts all agents, and lets a reader wait for any rescue. |

That reader refused one more, which kept the operator from draining a node with the only intact duplicate of a fragment. It was [a bug of the drain](../bugs/drain-drops-the-intact-duplicate.md).
