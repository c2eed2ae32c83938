# A plan is made once

## The problem

A snapshot describes itself, except for its plan. When the leader died with a rack, [its successor planned for 11 s](real-bytes-at-the-full-count.md) before a restart could read a byte. A restart on the same split then made that same plan once more.

## The options

Only the last was built.

| Option | What comes of it |
|---|---|
| The last manifest is the plan. | A launch has none until its first commit, and failures come in bursts. It also lacks who uploads what and which copies are compared, so the rescue would still plan. |
| The standby keeps it. | A folder or a bucket has no standby, and both coordinators may restart. |
| A few hosts keep it with their parts. | It works while the store is out, and cannot leak. But it needs two new messages, a choice of hosts in several racks, and 80 MB of their memory. It dies with the agents, and a restart on other hosts gains nothing. |
| It is stored under its digest, beside the saves. | The nodes, the sweeper and `rm` would each need a new kind of file, and a rule for when it dies. |
| **It is stored as a save's bytes are, under a serial.** | The run's record names one plan, with its digest. The serial is live for as long as that is so, and all that deletes dead saves deletes dead plans. |

## The rule

- A plan is stored if its layouts have over 1 MiB. Smaller ones take under half a second to make.
- One write to the record issues the serial, and thereby kills the last plan, finished or not. A second adds the segments. So a run never has more than one, and it goes with `rm --all`.
- No snapshot waits for the write. If that fails, the launch's next commit tries again.
- A fenced launch stores none, or its rescue would displace the plan of the job that runs. So a leader that dies after the restart's first snapshot, and during the rescue, still costs a plan.
- A new leader begins to read it at once, while the hosts look for that leader. The layouts are stored with it, so it need not ask the hosts for them.
- Whoever needs it waits at most as long as it took to make, and then makes it. The record has those seconds.
- It is not repaired or copied. Its blocks have checksums, and it holds its digest and the protocol's number. One that fails any of these is made again, and stored again.

At the full size it has about 80 MB, of which the layouts are 28. With a quarter of that size, `benchmarks.scale --crash` started no process for planning under the new leader, by its peak memory of 0.19 GiB against 0.33 in the first commit. That held on servers and in a bucket with 50 ms of latency. We have not timed the read at the full size.

## What failed, and what we weighed

- **The nodes list no save that is still being uploaded,** and to them a plan always is. Calling it committed would cure that, but the voters take a committed serial that dies for a step that is given up. So the reader has the save confirmed first, and ignores the verdict.
- **Not asking for the layouts that a stored plan covers** would save storing them. But if one host's layout then changes, nothing makes the others send theirs.
- **A forced recovery spares the serials of open saves for ever.** That would have leaked a plan each time, so the plan's is left out.
