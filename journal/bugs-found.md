# Bugs found by the fault tests

> **Replaced in part.** The count of restores is now [part of a save's name](jobs-and-runs.md#a-rollback-blended-two-tries), and copies that differ [fail every save](comparing-copies.md).

All 204 tests of the baseline passed with these in it. The named tests force an order of events with a proxy that holds
messages back; the history checker and the soak have their own entries, with what they found.

| Symptom | Cause | Fix |
|---|---|---|
| **A restore returned wrong bytes, silently**, after its agent was killed. | The worker was still copying the dead agent's blocks and confirmed them to the new agent, which took that as leave to reuse a slot not yet copied. Checksums end at the window, so nothing noticed. | Confirm only on the channel that brought the block (44795cb). |
| A deposed leader made hosts report `failed` for a save that could commit. | It called its successor's launch "forgotten". I had reasoned that every answer is guarded by a catalog write, but that one needs none. | Confirm the mandate first (fc028a4). |
| A new leader showed a commit with one witness. | It gave inherited notes only 3 s to reach the nodes. | Wait for them (cd0f163). |
| Two crawling nodes made a save miss its deadline. | Stragglers were left out only while k+1 others were done. | Narrow the stripe around them (bf3f116). |
| After thousands of skips against a paused agent, every later save failed. | The worker had reconnected, and still counted as departed. | cf800c8 |
| A restore raised `DataLossError` for a checkpoint that was whole. The short history run met it once. | A new leader had never heard from a paused node, and so did not list its fragment. | While any node is silent, too few fragments is a reason to wait. |
| `tolerates` still counted a node that had just been killed. | It came from the last survey, up to half a second old. | Listing asks the nodes first. |
| With two copies, a read waited for ever on a node that said it was queued. Found by reading, then reproduced. | A node was slow only against the others that had answered, and there were none. | A queue of 10 s counts as slow. |

## One that cannot be fixed whole

Rank 0 tries step 1 with state A, and fails at the deadline since rank 1 is late. Rank 1 then calls with A, and rank 0 tries
again with B. The store committed rank 0's B with rank 1's A.

What the store sees is exactly what it sees when rank 1 *never* made the first call and both now try B, which must commit: else the rank
stays one try behind for ever. Numbering tries by calls alone closes the first case and breaks the second. Failing the doubtful try only moves the
doubt to the next. A trainer's state at one step of one launch does not change, so we keep the rule, state it in `docs/promises.md`, and
use the evidence that there is: when a try has such a rank, copies that differ fail it, where they would otherwise give a warning.

That left out a fully sharded state with no plain values. But there is one real way for a step to get a second state within a launch: a
rollback, and a rollback is a `restore`. So each rank now says how many restores it had made when it staged, and such a try fails if the counts
differ. `test_a_late_rank_s_state_is_not_mixed_with_one_that_the_others_reached_after_a_rollback` commits the blend without that.

## A test that failed once at a load of 170

The error of `test_a_disk_emptied_under_a_running_node_is_refilled` was not kept, and 29 runs on eight overloaded cores all passed. Reading
gave two ways for load to fail it. Each did so twice in two tries when forced, so which of them it was that day is not known.

- **Repair rebuilt the wrong fragment.** With one more node silent for a few seconds, no margin is left, and that node's fragments count as lacking
  too. The only free node got the lower index, often the silent node's. Once that was back, two nodes had the same fragment, and the loss of two
  others lost the checkpoint until repair had caught up. What no node is known to have now goes first.
- **The test raced the refill.** If `rmtree` is held up for a tenth of a second at each folder, the node writes into them again, and `rmtree` raises
  "Directory not empty". The test now bears with that, and with a file that has been renamed under it. Every file that was there still goes, and its assertions are the same.

The node itself was not at fault: emptied 79 times under load, with pauses of up to 0.7 s between the files, it got the same bytes back each time.

On 6c34c01, 137 tests of commits, failover, launches, races, peers, stragglers, warm restores, repair and the operator's verbs then passed on two cores, three at a time.

## Found by reading the changes for the leader at 5 TB

Each has a test that failed before its fix. None lost data or gave wrong bytes.

| Symptom | Cause | Fix |
|---|---|---|
| A checkpoint counted as lacking for good, which would also hold up every drain. | Repair noted which nodes were up once for all checkpoints, and now waits for a thread between them. If the last node by name came back meanwhile, the old verdict was settled under its new looks. | Note it for each checkpoint. |
| A drain never ended. | Each try checked all checkpoints anew, and was void if a save committed meanwhile. At 5 TB each takes about half a second. | A checkpoint is checked again only if its nodes have news. |
| A host that wants over 4 million buckets had its connection reset until it timed out. | Their keys went in one request, and a job may send 32 MiB. | Send 2 MiB at a time. |
| A DCP job that had been told it was fenced took the run back. | It asked whether it was fenced, and its successor was still waiting for the save in flight. | Ask whether it is superseded. |
| Planning columns from 614,400 chunks kept 44 MiB, with a peak of 97. | One change narrowed the chunks' integers, and another made `concatenate` widen all that it joins. | Widen only where it is needed: 18 and 46 MiB. |
