# Repair beside jobs, and announced maintenance

## Any pin slowed all repair

By reading, any open save or pin limited each node to reading 32 MiB/s for repair. We measured the node's real throttle on virtual time, with the bench of `tests/unit/test_rebuild.py` and a stripe of 8+2.
The figures are MiB/s of fragment made by one node.

| A section's read takes | Idle store | Any save or pin, before | Now, with no margin left | Now, with margin | Now, beside an evaluator |
|---|--:|--:|--:|--:|--:|
| 20 ms | 389 | 4.0 | 108 | 4.0 | As idle |
| 200 ms | 43 | 3.7 | 11 | 3.7 | As idle |

At 4 MiB/s a disk of 30 TB takes 83 days. Two changes were made.

- A segment with no margin left gets half of the node's time, with no limit on the rate. A share of the time suits a slow link as well as a fast one.
- The pin of a read-only launch no longer counts. We also considered a higher rate for all, which would cost every training job's save, and counting only a pin's first minutes, which
  fails for an evaluator that takes one pin after another. Neither was built. The collector uses the same signal, so an evaluator no longer keeps duplicates on the disks either.

What this costs a save or an evaluator on a real link has not been measured. A job that always has a save open still holds the repair of segments with margin to 4 MiB/s for each node.

## Maintenance

An absence of 15 s began to rebuild a whole server. A longer wait for all would delay the repair of every real loss, so the operator says when an absence is planned.

**The time.** An end as a time of day would rest on two leaders' clocks. A duration that each leader begins afresh would never end if leaders changed often. So the record holds the time that is left, and the leader
lowers it once a minute. That is one write to the catalog a minute, and only during maintenance.

**What waits.** Repair already has a list of nodes that may return, and adding the domain's nodes to it looked enough. But a new leader has never heard what an absent node holds, and would have rebuilt all of it.
So while a node of the domain is down, repair takes only segments with no margin left. A disk that dies elsewhere meanwhile is repaired only that far, which is why the time is limited to eight hours.

**One domain at a time.** Two could pass the check of the checkpoints, but would leave no margin, and so start the very repair that was to be avoided.

The cases are in `tests/simulation/cases/test_maintenance.py`, and the operator in the storms announces maintenance too. `tests/integration/admin/test_maintenance_verb.py` restarts the leader on real processes.

## The limits in detail

- Maintenance ends by itself, and `status` shows the time that is left. No clocks need agree. A change of leader can add a minute, and the time without a leader.
- A store with fewer than five domains has no margin left while one is away, so it still rebuilds whatever has a node to go to.
- `recover --force` ends it, unless the store serves.
