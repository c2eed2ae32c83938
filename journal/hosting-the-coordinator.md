# Hosting the coordinator in the job's agents

**The problem.** A folder or a bucket must work with nothing to start and no token. Yet a save needs one planner, a rescue needs one after the workers have died, and strangers must stay out of its ports.
Safety rests on [the numbered records](numbered-records.md) alone, so everything here decides only how long things take. All figures are from one busy machine, on three of its cores.

## Where it runs

| Option | Verdict |
|---|---|
| In rank 0 | It dies with the job, just when the rescue needs it. |
| In a process of its own | Not built. A second interpreter starts in about 0.4 s, after the agent, and the simulator would need a way to start processes. |
| In the agent, handed in from `cli/agent.py` | Chosen. Importing it adds 24 ms. The simulator runs the same `hosting/` code. Its cost is that a large plan shares the interpreter with one host's upload, which is not measured. |

There is no record of resignation. A coordinator that is no longer needed closes its ports, and the next caller is refused at once and takes over.

`benchmarks/first_commit.py`, with NumPy and 4 MB in a folder, five times:

| From the script's start to | Median | Range |
|---|---|---|
| Its first commit | 0.97 s | 0.87 to 1.16 |
| The commit of a second run, with the agent alive | 0.46 s | 0.41 to 0.61 |
| The commit of a run with no agent | 1.09 s | 0.78 to 1.19 |
| A commit on three hosts, from the kill of the coordinator's agent | 0.69 s | 0.63 to 0.73 |

Nearly all of that is two interpreters that import NumPy, one after the other. The agent's imports take 0.36 s. A PyTorch script adds its own import.

## When to take over

A host hails the coordinator's door whenever a call has failed, and takes over after two hails in a row have. The door does no I/O for a hail, so storage that is slow deposes nobody. [Storage that fails](outlasting-the-storage.md) does, if another host can write.

- **A storm.** At first each host waited a random time of up to a second for each 4,096 ranks. A takeover takes about 0.3 s, so nearly all of 256 hosts raced, and each probed the storage. Now the hosts of the first 64 ranks go one by one, and the rest after 0.6 s.
  On the simulator, with 256 hosts and 10 to 50 ms for a request, that alone took the creations at a first start from 1,628 to 339, and at a takeover from 766 to 55. All requests fell from 7,509 to 3,074, and from 6,653 to 4,271. Joining rose from 1.04 to 1.34 s.
  With the random waits, 1,024 hosts also needed one term each time. 4,096 were not run.
- **A duel.** Each further leader that a host has never reached gets twice as long as the last, from 4 s, so each side's turns grow until its work is done. One that may serve a newer job gets a minute. A fenced launch never takes over.
  Never taking over from a newer job was dropped, since a newer job that dies before it saves would stop the old one for good.
- **Readers** never take over. Their hosts meet at numbered objects of their launch. Moving back to the leader when it answers again was dropped, since hosts that differ in what they reach would move for ever.

## Who gets in

A secret in the folder would admit every reader. So the caller creates an object that is named after its half of a key exchange and the coordinator's key, and gets the run's token encrypted for that half.
A challenge from the listener would cost a round trip and prove no more: a relayed or repeated request earns an answer that only the writer can open. A successor keeps the token, so a takeover needs no new proofs.
The door is a port of its own, served with a token that has no secret in it. That reuses the handshake, with its signature, as it is. A third kind of client on the coordinator's port would have put strangers one check away from its requests.

For the worker's socket, a proof through the storage was dropped: it costs a write for each worker, and one that may only read has none to give. Trusting the same PID namespace was dropped too, since a worker that has died cannot be asked for its namespace, and its save may wait in the socket.

## What was wrong at first

- **A second run waited 10 s** if its agent had died with the first, as in a container. The first job's end was recorded only after `close` had returned. For the same reason, 29 of 30 calls to `rmtree` after `close` failed. `close` now waits for that record, for about 25 ms, and none of 30 fails.
- **Slow storage caused duels.** The door opened only once the takeover's write had returned, and a knock's keepalives were further apart than its timeout. The history checker showed the first on an overloaded machine, and the simulator the second.
- **With 3 s for each request, no launch ever joined.** Hosts gave up before each answer, and a change gave up its turn after 2 s. The coordinator now sends keepalives, and a change waits for four turns.
- **A reader missed a rescue** when the coordinator's host was lost, since it started its own coordinator before the job's agents had replaced theirs. It now gives them 10 s.
- **A copied run named the coordinator of its original,** which answered, and let nobody in. A refused knock now counts as silence.

## The door, and who may use an agent

To join, an agent or a verb draws half of a key exchange, creates an object in `RUN/proofs/` that is named after that half and the coordinator's key, and knocks at the coordinator's *door*.
If the coordinator finds the object, it sends the token, encrypted for that half. So a request that is relayed or repeated gains nothing. All other ports then use the usual handshake, and an agent serves a peer only for the run whose token it has proved.

The door is open to whoever has read the run's records. It takes requests of 4 KiB, and makes at most 64 requests to the storage at once for them. A flood of knocks can delay a host that is joining.
It also names a stuck coordinator's successor, which only a holder of the run's token can tell it.
A new coordinator keeps its predecessor's token, so taking somebody's write access away shuts them out only once the run's agents have ended.

An agent uses the storage on its workers' behalf. Their token is derived from `/dev/shm/shardline-key-UID`, which only their user can read, and from what decides their access: which folder the path leads to and whether it is writable, or the provider's variables.
A worker that differs in any of those cannot call the agent, and starts its own. `SHARDLINE_AGENT_TOKEN` takes the place of all that, and so lends the agent's access to whoever has it.
