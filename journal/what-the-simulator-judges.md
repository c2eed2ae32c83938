# What the simulator judges, and what it excuses

An excuse that outlasts its cause [hides bugs](sharper-simulator.md), so each violation and each excuse has an exact rule. This page lists them. [The manual](../docs/simulator.md) says how to run the simulator.

## What is checked

`history.py` and `programs.py` judge only what the clients sent and got. Every item of a state says which save and which position it belongs to.

| Violation | Means |
|---|---|
| bytes, one step | A restore returned garbage, a mix of saves, another step than it said, or different saves to different ranks. |
| final outcome | A save is committed, restored or listed, though a rank left it out or heard that it had failed or been skipped. |
| stale restore | A restore returned what a commit or a rewind had replaced before the first rank asked. A launch's rewind counts once, between its first rank's call and the first return. |
| fence, bystander | A launch committed after another had taken the run over, or was fenced though none had. |
| never queued | A save was not skipped at once with one in flight, or was skipped with none. |
| close | Closing did not report a last save that had not committed, or reported one that had. |
| silent failure | On a healthy store, a job had neither a commit nor an error within three saves that were not skipped. |
| needless error | A mistake in a single save stopped a job. |
| survives, pin | A restore raised `DataLossError`, or `PinExpiredError` before its pin could have expired. |

`auditor.py`, with `majorities.py`, `durability.py` and `doubts.py`, looks into the catalog and the disks, for what a client would notice only after further faults.

| Violation | Means |
|---|---|
| unsafe commit | At the commit, some segment of the data or the manifest could not lose any one domain, or a fragment had wrong bytes. Only synced fragments count, on nodes that answered the leader after the manifest was written. |
| reported too soon | A commit, a pin, a removal, a listed step or a save's id was known outside the leader before a majority of the voters had synced it. |
| unconfirmed answer | `ls` was answered, though no majority had answered a roll call since it was asked. |
| deaf leader, lost change | A term began before a majority with their records had taken it, or without a change that a majority had stored. |
| broken promise, reused id | A node took a term that was no later than its last. A dead save's id came into use again. |
| unsafe voters | The list changed by two names, or before its last change was stored, or by force under the old identity. Or a domain got a second seat, or lost its seat without a drain. |
| weak recovery | Plain `recover` returned, though one old disk would give an earlier leader a majority again. |
| wrong deletion | A node removed a save before a majority had stored a record that declares it dead. Or it removed any part of a live one but a segment that its committed manifest does not name or a fragment that another node has intact, or changed another store's files. |
| retention | A checkpoint went though it was the latest, recent or kept; a step stopped being kept though nobody asked; `rm` took one that was being read; an import retired one; a save replaced one that an operator kept; or one went before a step that a rewind abandoned. |
| first save | A launch's first save was accepted, though it did not continue the run (`succession.py`). |
| false catalog loss | A leader asked for `shardline recover`, though the catalog was intact, or had been recovered. |
| stranger | Another store's coordinator took the lead. |
| unexpected exception | A server exited or logged a traceback. |

Half of these seeds' restores of the latest step ask for `"held"`. One of them in seven is a **crash loop** (`crash_loops.py`) in place of a storm: six launches resume from memory in turn, beside readers and slow commits, and faults strike in the middle of their restores.

`snapshot_checks.py` and `drills.py` check what is promised of snapshots. A run prints how many snapshots, commits and restarts they have looked at.

| Violation | Means |
|---|---|
| fifth promise | A job had failed, and the next restore returned something older than its newest held snapshot. With no host lost, the same goes for one that was only staged. With `"held"` it goes for a live job too, and it goes on behind a fence until a newer launch has a snapshot as good, or a commit. |
| held too soon | A rank heard "held" before every part had been whole in two racks, or on two hosts where the racks do not allow that. |
| wrong bytes in a mirror | A partner counted a mirror as whole, though the network had damaged one of its pieces. |
| one outcome | Two ranks heard different outcomes of one snapshot, other than "skipped" and "failed". |
| held is not saved | A snapshot's outcome was "committed", or a save's was "held" or "staged". |
| final outcome | A snapshot was committed, though a rank left it out or heard that it had failed or been skipped. |
| order of commits, fence, rollback | A snapshot was committed after a later call of its launch, after a newer launch's first snapshot though it was taken behind the fence or that launch had committed, or after its own launch had rewound. |
| timer | A snapshot from before its launch's last restore was committed, though no rank had left, no agent was lost or stopped since the uncommitted held snapshot before it, nobody had asked for it, and no timer was due as it was taken or as its commit began before that restore. For a rescue, all causes since the launch's last commit began count. |
| retention | A rescued commit retired an ordinary one, or rescued commits piled up. |
| save skipped for a snapshot | A rank with no save in flight skipped a save, though at most one of its snapshots lacked an outcome, and the last mirror had not failed. Or fewer than three of its snapshots could need an arena. |
| needless skip, undisturbed snapshots | A rank that had heard every outcome skipped a snapshot. On a healthy store, a snapshot was not held, whether or not commits ran beside it. |
| cost of a snapshot | Snapshots that were not committed changed the run's record, or sent a fragment to a node. |
| arena taken | A rank wrote to an arena that no agent had given back. |
| memory, memory given back | A launch had more than three arenas for a rank or three mirrors on a host, or an agent kept a snapshot of a job that was over. |
| close, flush, agents' exit | One of these ended without an error, and the newest held snapshot was not committed. |

Progress has these bounds, in virtual time. The run prints the longest waits that it saw.

| What | Bound |
|---|--:|
| Joining and restoring; a commit; the calls that the storm left in flight; deleting dead saves; a voter for every domain | 45 s |
| The outcome of a save that cannot commit; an answer from `status` | 30 s |
| As much redundancy as the healthy nodes allow, in domains and in nodes, with `ls` telling the truth about it | 90 s |
| A restore, after the return of nodes that lost power | 5 s |
| A restart after a loss in a drill; `close`, `flush` and the exit of agents that are told to stop, counted while a coordinator has power | 45 s |
| A restart after the loss of a host and its partner, counted while there is a leader | 15 s |

After the storm, a restore may ask storage for 1.25 times its checkpoint, or twice while faults last. A few blocks at the borders of the hosts' shares come on top.

## Excuses

Some things that look like violations are allowed by the promises. Each such excuse holds only while its cause lasts, and a run prints how often each was used.
A count that grows after a change of the store deserves a look, since an excuse can hide a bug.

| Excuse | Allows | Until |
|---|---|---|
| lost catalog | The request for `recover` | The catalog lacks no write of its last term or a later one, and a leader has written a new record. |
| node of a clone at a leader's start | The same | That node has stopped, and a leader has written a new record. |
| term or change that no voter has any more | The same | A voter has the catalog's term and each run's last stored change, and a leader has written a new record. |
| skip while a host's few arenas are busy | A skip on a host with one arena or two | It needs a call with no sure outcome, a part of that launch that is being written or uploaded, a new agent that has yet to seal the parts, or two held snapshots and a spent budget of writes. |
| commit in place of one that the job has left | A commit of a snapshot from before a restore, which no timer was due for | The commit before it was a rescue of the same launch, and a later snapshot was no further. |
| snapshot that its job has gone back from | A restart that misses a held or staged snapshot | All ranks have since taken a snapshot of the same step or a lower one, after a restore. |
| staged snapshot that a later call has overwritten | A restart that misses a staged snapshot | A later call has begun its copy on a host with two arenas, or with one and a disk that has refused writes. |
| late word of a lost catalog | The same, passed on by a process that does not lead | 30 s after one of those three has ended. |
| step restored from before a catalog loss | A first save whose restored step may be too old | It covers only steps that were no longer the latest when the catalog was lost or recovered. |
| too many voters have lost their records | A store that needs `recover --force` | Enough voters have intact records. The disks decide that, and not the leader. |
| fragment lost after the check before the commit | A commit with no margin | It covers only a loss after the leader asked that machine. |
| duplicate lost after its node had vouched for it | The deletion of a fragment that no other node has | It covers one deletion, by a node that had asked about that file, and was told that it is intact by a node that then really had it. |
| restore outlasted its pin | `PinExpiredError` | That restore ends. |
| pin shorter than a change of route | One more launch for a restore that must succeed, if the seed's pin is 4 s and one of its hosts is cut off from a coordinator | That launch begins. It gets no more time. |
| wait for a job's own limit | A call that takes more than 45 s (see below) | That job is killed. |
| drain held up by a save | A drain that is not done | No save is open. |
| every copy of a part lost or out of reach | A restart from an older step | It covers a snapshot only if holders of one part in two racks (one holder, if it is not mirrored) lost their memory after it began, were cut off from the nodes for five minutes while another host was not, or were out of reach for 55 s (5 s, if it is only staged) in which a restore, a flush or an agent that was told to stop was still waiting and could reach the store. A later snapshot that was as safe may stand in for it. |
| a replaced snapshot is still kept | A skipped save | No agent may have given back any of the rank's three arenas, and some snapshot must lack its outcome or its mirror. |
| staged snapshot needs a slow host that is left out | The same, but never for a held snapshot | It needs a part that only hosts have which a fault has slowed since the snapshot began, a restart that does without one of them, and a job with mirrors and a commit. The restart must also warn of that host. |
| catalog lost under a snapshot | A commit out of order, but never a restart from an older step | It covers only what began before the loss. |
| snapshot kept for an operator | A dead job's snapshot that stays in memory, since its commit would replace a kept step | The agent's ten minutes are over. |
| first commit of a job that has taken over | The commit of a snapshot from before a restore | It covers [one commit that the job owes](replaced-tests/a-takeovers-first-commit.md), and only if those restores have named a step, or returned that snapshot or a later one. |
| skip while a local disk and an upload have an arena each | A skip with no snapshot in flight | The rank's host has stopped writing a replaced snapshot. If its agent died in that write, a new one has sealed the parts. |
| skip after a mirror that failed | A skip with no snapshot in flight | A later snapshot is held. |
| a silent host has not sealed the last snapshot | A skipped snapshot or save | The rank's last snapshot must have waited 5 s for "staged", and another rank must not have heard that yet. It ends 1 s after that rank does. |
| snapshot kept while a lost host may return | Memory that is not given back | The missing part is back. If the snapshot was never whole, also once 35 s have passed beyond ten minutes, or beyond the job's `save_deadline` if that is longer. |
| stopping agent keeps a last copy | An agent that has not exited as a drill begins, and is then killed | It needs a held snapshot that lacks a part, and of which only stopping agents have another. |
| checkpoint set aside | A dead save on a node | It needs a file in that node's `aside/` that lists the save as committed. |
| too many drained for the aftermath | The aftermath is replaced by "all healed" | That seed ends. |

The history checker counts its excuses too (`tests/history/excuses.py`). There an error needs a fault that can cause it, in force within the last 20 s, or 35 s if it cut a link. No one failure domain can explain a join or a restore that times out.
A launch that has lost a rank needs no other cause, and a machine that the checker measures to be overloaded counts as a fault. A lost catalog explains a call that began up to 10 s after `recover` succeeded.
None of these explains a call that began after all faults were lifted and a later save had committed. A run prints for what share of its time a restore could have raised with each excuse.

## With no servers

`serverless/` runs the same programs and operator around a simulated bucket, with the real agents and the coordinators that they host. Some readers and verbs run where they cannot reach the training hosts, and one host may only read.

- **The storm** waits for a request to the bucket, and then kills or pauses its sender, or cuts it from the storage or from other hosts. Requests are refused, lose their answers, or take effect up to 30 s late. The quota fills. In some seeds a host loses the storage for up to 80 s.
- **Afterwards** a job must commit, the garbage must go, and at most 12 records may be left. Then a reader out of reach stalls or dies, or the run is removed, by `rm --all` or by hand, under a job that is paused in a commit.
  Or a job takes snapshots while the storage is full, or out for some or all of its hosts, and then dies. That must cost one step at most.
- **The checks** are those above that are not about nodes. A change counts as stored once a record has it that is no stray. A `fork` is a record that does not follow the newest, and no reader's host may take the lead.
- **The excuses** are that a reader beside the leader waits for no rescue, and that one may get an error if it cannot write, has missed a roll call, or its run was deleted by hand.

`serverless/story.py` has the moves for a scripted case, as in `cases/test_numbered_records.py`.

## What it leaves out

- **Damage beyond the promise.** The storm never destroys a fragment that a checkpoint cannot spare. In each term, only one disk goes back to an earlier term. In a seed that loses the catalog, only one
  domain's disks are damaged, and none is rolled back. Once no voter has the leader's term any more, the store may ask for `recover`.
- **Threads, signals and the kernel.** Threads take turns, and code takes no time. So the stall limit, the worker's threads, starting agents,
  TLS, Raft, our etcd members and SQLite are left to the [history checker](history-checker.md) and the named tests.
- **A host's free memory, and rot that no checksum covers.** The simulator counts arenas, and asks agents to make room, but never runs out of memory. It flips a bit in a worker's arena only while the agent that made the mirror's checksums lives.
- **Size.** A state has at most 800 kB, or 8 MB in one aftermath. Blocks keep their 64 KiB, so a scaled section has only one or two. Links have no bandwidth, though a slow host's takes a fixed time for each payload.
- **A wait that [the promises](../docs/promises.md) bound only by the job's own limit:** for a save that a rank has left out, or that a host has failed by itself before it was lost.
  Where that limit is ten minutes, the job is killed and not waited for.

## One failing agent among 192

`cd tests && python -m simulation.fan_in` restores rows as columns on 192 hosts, with partitions and caches in the proportions of 5 TB. It pauses, cuts off or kills one agent, and prints the
mean and the worst of the reads from storage and of the time. It fails if a fault costs over 1.25 times the reads, or 1.5 times the time plus 5 s. Each of its 13 runs takes a quarter of an
hour of one core, and `--hosts 24` takes seconds. [The figures](one-failing-agent.md).
