# The leader asks the hosts that do not call

> **Replaced in part.** Silent holders get [60 s, and not 10](giving-a-snapshot-up.md), and the question whether a host has work has become [a census](a-census-of-the-holders.md) of its parts.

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

## An agent that comes back at another address

If that port was taken, or the host had a new address, nobody asked the agent. On a host that the restart did not use, it had 10 s to find the leader. Five cases in `test_late_hosts.py` lost the snapshot in that way.

**The rule.** An agent is known as soon as it reaches the store, whether or not it has found the leader.

- On servers, it tried the coordinators in turn, for 3 s each, though its heartbeats had already gone to all of them at once. After a failure it now tries those that have answered. So any number of silent coordinators costs 3 s, where eight cost 24. That cures the three cases on servers.
- In a folder or a bucket, it needed the store's marker, the newest record, a proof and the leader's door, in turn. Now it writes its address to `RUN/hosts/` right after the marker, and the leader lists that folder before each round of questions. A round in which the listing fails does not count.
  The mount may then break, or be too slow for the rest. That cures the other two. The former port stays, since it alone serves a host whose mount is broken from the start.

**What no store can tell.** Take two histories that are equal until both holders of a part fall silent. In one they have lost power. In the other an agent lives, but for T seconds nothing that it sends arrives, and nothing that is sent to a known address reaches it.
All other processes get the same messages and read the same storage in both, so they decide the same. A store that lets the restart go on within T in the first history gives up a living part in the second. That holds for every T, and a plain partition shows it as well as a new address does.
So there must be a T, or a restart never ends after the loss of a host and its partner. Ours is 10 s, and docs/limits.md states it. `test_an_agent_at_another_address_that_cannot_use_the_storage_is_given_up_with_a_warning` is the second history.

The proof covers less than we leave. An agent at a new address whose first two requests to the storage outlast the wait is given up too, though one request might have arrived in time. An agent with a new address and no storage might still reach a fellow agent at its old address, which could pass the word on. That is not built: each part would have to list all hosts, and it fails if the fellows have moved too.

| Option | Why not |
|---|---|
| T is five minutes for launches with a memory folder | It would delete the former port, and also cover an agent that is slow to start. But each real loss of both copies costs 290 s more: by the rates in docs/performance.md, 6 s a day on top of 80, and 41 on top of 450. Giving up costs 600 or 300 s of work on average, so waiting pays only if at least a third, or half, of such silences end soon. This is arithmetic, and was not built. |
| Wait only if the old address refuses the connection, since the machine is then up | It is a guess. A machine that has rebooted refuses too, and so does each that a requeued job has left without an agent. |
| Ask the other ports of that machine | They belong to other programs, and it does nothing for a new address. |
