# Hosts that were cut off cost the others a held snapshot

Found by a tester of the fixes to snapshots. In both cases no host was lost, and no restore had given one up.

- `stopping_agent_gives_up_a_held_snapshot`: one agent got SIGTERM while two other hosts were cut off for 15 s. To let it go, the leader gave the whole snapshot up.
  Now the leader only tells it not to wait, and its partner has its part. Agents that would take every copy of a held part with them wait on, for their 600 s or until a restart gives the silent hosts up.
- `partial_outage_frees_a_held_snapshot`: two of four hosts were cut off for 11 minutes. The store served the other two, so they counted their ten minutes and freed their parts.
  Now that time does not count while a snapshot lacks hosts that do not reach the store. A first fix counted it after an hour, or when a job of another run came to the host, which only moved the loss.
  Now it counts only if the host needs the memory: a live job there lacks some, or little is available. The host then frees its parts at once, logs that, and tells the leader. A snapshot that is only staged is kept in the same way.

A host now [uploads its parts before it frees them](stranded-snapshot-is-freed-unsaved.md). That page says what is left.

## Tests

`tests/simulation/cases/test_serving.py` and `test_stranded.py`. Four checks required the loss itself, and were replaced:

- `test_after_trouble.py` required that a host frees its part an hour after the other part was lost. It now requires that after ten minutes, with the same slack, on a host that lacks memory.
- `test_a_held_snapshot_whose_other_hosts_never_return_is_freed_for_another_run` required that any other run frees it. `test_it_is_freed_for_another_run_that_may_not_fit_beside_it` has the same times, on a host with little memory.
- `test_hosts_give_back_the_memory_of_a_snapshot_that_no_host_can_complete` required the same of a staged snapshot after ten minutes. Its host now lacks memory too.
- The drills allowed a snapshot that lacks a part to stay for ten minutes. One that was whole may now stay for as long as the part is missing, since the simulator's hosts never lack memory. The limit is unchanged for any other.

## What it costs

If both copies of a part are lost and the run is never restarted, the other hosts keep their agents and their memory until that is needed. If they are all told to stop, they may take their full 600 s, and not 10 s.
While some hosts reach the leader but not the nodes, the commit is tried again for as long as that lasts. Protocol: `Watched` gains `is_stranded`.
