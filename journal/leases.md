# Pins for readers that cannot write

**Problem.** In a folder or a bucket, a pin is a write to the run's record, and a host gets the run's token by writing too. So an evaluator with a read-only key or mount had no pin, and neither had a reader on full storage. With `keep_last=1`, the job's next commit deleted the step under it.

**The rule.** Such a reader keeps its private coordinator. Before that answers a restore, it names the checkpoints that it needs to the job's leader, which *leases* them. It renews the lease each minute, and one that is not renewed ends after ten. The leader's seat in the record has a secret, and knowing it is the proof of reading. The door's handshake checks that, so no request can be replayed. The token opens only the door, where `Lease` is all that it adds.

| Option | Why not |
|---|---|
| A read-only run token, and an ordinary launch at the leader | It would also give `"held"`. But a leader on full storage can admit no launch, and ranks that had joined there would have nowhere to meet once the job is gone. It also opens every request for reading, where a pin is all that is needed. |
| Leases only in the leader's memory | A new leader, or a guest that writes, would delete the step. |
| Leases only in the record | Full storage takes no record, and the first one afterwards may be the commit that retires the step. |
| A grace period before deletion | A slow reader outlasts any. |
| The seat's public key as the proof | Every handshake shows it in clear text. |

So the leader keeps them in both places. In the record they are the pins of one launch with no workers, so retention, `rm`, `status` and roll calls needed no change, and nor did the format. The first 32 carry their reader's id, so that a reader can release them at a new leader. Further ones are merged for each checkpoint, and can then only expire.

**What the simulator found.** I had thought that memory was enough on full storage. All three cases had the commit that retires the step waiting for room.

- A job without snapshots replaces its stuck leader as soon as there is room, 0.13 s after that had committed. So a new leader asks the last one for its leases, and deletes nothing until it has the answer or 1.5 s have passed. Commits do not wait for that.
- After 60 s of full storage, a stuck leader with no callers stopped, and its leases with it. It now stays while it has any.
- The new leader refused to renew a lease that it had inherited, since the record no longer listed the step.

**Cost.** A restore waits for one call to the leader and its record, and the release follows within 2 s. The records for many hosts are merged. In the simulator a first restore takes 0.32 s in place of 0.20. A reader that cannot reach a job that has not ended waits 1.5 s in each restore.

## What stays a limit

**A reader that can neither write nor reach the job** changes nothing that the job can see. The job's history is the same with and without it, so any rule that spared its step would spare every step for ever. A new leader or job [waits 6 s for readers](bugs/retention-takes-a-reader-s-step.md) before it deletes a listed step, so the same holds for one that is paused or cut off for all of that time. And `rm` on a run with no leader has nobody to ask.

**A reader that is silent for ten minutes** looks just like a dead one. If its pin never expired, every killed reader would keep a checkpoint for good.

Both get `PinExpiredError`, and never another step's bytes, since no serial is used twice. `test_leases.py` in the simulator shows both.
