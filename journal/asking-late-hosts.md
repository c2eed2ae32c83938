# The leader asks the hosts that do not call

**The problem.** A restart gave a held snapshot up once its hosts had not called for 10 s. But a host that lives may only be looking for the leader. The simulator lost a snapshot in four ways (`test_late_hosts.py`):

- The coordinator's host was lost, and slow storage kept the others from reading who had taken over.
- Only one host was late, but for longer than the 40 s that an earlier fix allowed.
- The leader had not changed at all. The hosts had lost sight of it for a moment, and needed the storage to find it again.
- On servers, the hosts first had to try eight silent coordinators, for 3 s each. Few stores have so many, but the cause is the same.

**The choice.** A host is silent only if it neither calls nor answers. The write that accepts a launch's first snapshot also records its agents' addresses, and an agent that replaces another costs one more write.
When a restore or a `flush` has waited 5 s for hosts, the leader asks each of them whether it has work of that launch. One yes is enough to wait, so from then on it asks only that one.
The restart's own agents are asked too, since they may have found a dead agent's parts in a memory folder.

A host that answers and never calls, as with a broken mount, gets the five minutes of any rescue that gets no further. They count only while the store serves the restart.

| Option | Why not |
|---|---|
| A longer timer | Every crash that takes the agents would pay it, and storage can be slower than any timer. |
| The leader tells the hosts where it is | It shares no secret with them, so they could believe it only through the storage. |
| The leader times its own requests to the storage | Its mount may be well while theirs are not. |
| An object of addresses beside the records | It needs a write and a deletion of its own, and servers have no place for it. |
| Ask a sample of the hosts | One host can be the only holder of a part. |

A new coordinator may have a new token, so the question is asked with a token that follows from the record. A reader of the run can therefore ask it too, in at most 4 KiB, and nothing else. A false yes costs five minutes at most.
That is why the record has no agents' names, which would take 49 KB more.

**What it costs.** For 4,096 hosts the record grows by 8.6 KB with fixed ports and by 21 KB with random ones. Asking 4,096 closed ports took 0.9 s of one core of a busy machine, in one run. Nobody is asked unless a snapshot is about to be given up.
Dead hosts are asked during the 10 s that they had anyway, so the loss of a host and its partner after a takeover costs 10 s again, and not 40.

**An agent that is started after the job's death** is on no record. So each part's description names its agent's port, and an agent that finds parts listens there again. A file of its own for the port would have stayed in the folder after the last part.

**What is left.** If that port is taken or outside `SHARDLINE_PEER_PORTS`, or the host has a new address, an agent on a host that the restart does not use must call within 10 s.
