# The journal

Each page records one design decision: the problem, the options that were tried with their numbers, and what failed. A page describes its own day, in that day's words and figures. [The manual](../README.md#where-to-read-on) describes today's product.

| To find | Read |
|---|---|
| Why something is as it is | [The decisions that hold](#the-decisions-that-hold), below |
| What was measured, and how | [Measurements and trials](#measurements-and-trials) |
| A design that we have left | [Replaced pages](#replaced-pages) |
| A bug, and what its family taught us | [The bugs, by cause](bugs/README.md) |
| How the promises were checked | [The checks](checks/README.md) |
| Why a test or a check was changed | [The replaced tests](replaced-tests/README.md) |

Give a new page one line here or in its folder's index, since a test fails for a page that cannot be reached. If it replaces an older page, say so in one line at the top of that one, and leave the rest as it was.

## The decisions that hold

Each line states what holds today. A † marks a page of which a later one has replaced some other part, and that page's first line says which.

[The catalog and its leader](#the-catalog-and-its-leader) · [Bytes on the nodes](#bytes-on-the-nodes) · [Folders, buckets and archives](#folders-buckets-and-archives) · [Saves](#saves) · [Snapshots](#snapshots) · [Memory, local disks and schedulers](#memory-local-disks-and-schedulers) · [Restores](#restores) · [Runs, retention and operators](#runs-retention-and-operators) · [Security](#security) · [The state](#the-state) · [Adapters, imports and exports](#adapters-imports-and-exports) · [Speed on one host and its links](#speed-on-one-host-and-its-links) · [Very large jobs](#very-large-jobs) · [Testing and the tree](#testing-and-the-tree)

### The catalog and its leader

- [Fixed voters](voters.md): One node in each failure domain is a voter. Every change, restore and new leader needs a majority of them.
- [As little durable state as will do](coordinator-state.md) †: Agents tell their whole state and not events. Each run has one record, and placement is asked for and never recorded.
- [Losing the leader costs seconds, and not the save](failover.md) †: The leader is whoever last wrote the leader key. There are no leases, and a standby takes over if its challenge stands for 2 s.
- [A leader that is cut off: giving way, and relaying](giving-way.md) †: A standby relays for hosts that cannot reach the leader, and a leader that is cut off resigns to one that is better connected.
- [Leaving a silent leader](leaving-a-silent-leader.md): A standby holds a host's heartbeat and answers it on taking over, so the host turns to it at once.
- [A term outlasts an outage of the catalog](training-through-outages.md): A leader keeps its term without etcd while a majority of the voters does, so snapshots go on.
- [Starting an etcd member on a disk that may be empty or old](etcd-members.md) †: An etcd member rejoins as a learner before it votes. If no majority runs, it waits to hear from all the others.
- [An etcd that is correct but slow](slow-etcd.md) †: Each write to etcd follows a read and gets 8 s, and one that is in doubt is looked for before it is sent again.
- [A catalog that takes longer than one request to read](a-catalog-in-pages.md): A leader reads the catalog in pages, and then checks that no key has changed.
- [Telling the store from a copy of it, and a node's folder from somebody else's](identities.md) †: Each term has a random id, by which a copy's records show. A node deletes only in a folder that is provably its own.
- [Keeping one misconfigured process from upsetting a healthy store](strangers.md) †: The nodes' calls decide which coordinators belong to the store.
- [A catalog that may be a copy, and one that only seems to be](a-catalog-that-may-be-a-copy.md) †: A coordinator whose etcd has other URLs than the record names does not lead until that is cleared up.
- [`status` when the store does not serve](status.md) †: Every coordinator answers `status` from memory, so it works while the store does not.
- [One reconciler for `ls`, repair, collection and drain: tried, and not taken](one-reconciler.md): `ls`, repair, the collector and drain each keep their own view of a checkpoint, since merging them made the code longer.

### Bytes on the nodes

- [Small blocks, each striped over all nodes, with checksums inline](stripes-and-checksums.md): Each block of 64 KiB is cut over k nodes, with its CRC-64 beside it, so any k fragments can be read and checked.
- [Two copies, k+1 or k+2](choice-of-code.md): A stripe has two parity fragments, so that a save need not wait for its slowest node.
- [Streamed segments](streamed-segments.md) †: A segment has up to 2 GiB, and each fragment is streamed over one request.
- [Failure domains](failure-domains.md) †: A stripe puts one fragment in each domain, or two where one would leave a single parity fragment.
- [Placement, and nodes that only the hosts can see to be bad](placement.md) †: Every host deals the same stripes by the disks' sizes, and saves go around a node that the last one showed to be slow.
- [Where the fragments are, with 500 checkpoints kept](where-fragments-are.md): The leader asks the nodes what they hold, and each poll brings only the changes.
- [A node's health is concluded once](node-health.md): One pure function concludes what a node may be used for.
- [Disks that are sick but not dead](sick-disks.md): A node times its own disk, which is slow after 5 s and hung after 20.
- [A node that restarts during a save](nodes-that-restart-in-a-save.md): A fragment that is lost in mid-stream goes to another node at once.
- [Saves onto nearly full disks](nearly-full-disks.md): A disk's share of a save falls once it has room for fewer than four saves.
- [Repair, scrub, and a catalog that is lost](repair-and-recovery.md) †: The node that receives a fragment rebuilds it, and a damaged fragment is served until it is replaced.
- [Repair, scrub and garbage at the real size](upkeep.md) †: Repair takes the most urgent segments first, the scrub keeps a bookmark and takes three days, and what the catalog never issued is never collected.
- [Repair that leaves room, and one fragment on each disk](room-and-spread.md): Repair leaves room for two saves of the largest run, and puts no two fragments of a stripe on one disk.
- [Repair beside jobs, and announced maintenance](repair-beside-jobs.md): Beside a job, only urgent repair runs fast. An operator can put the rest off for one domain by announcing maintenance.
- [Level disks](level-disks.md): Fragments are copied to emptier disks, and the collector deletes the duplicates.
- [Every place that deletes or replaces stored bytes: the records' rules, the nodes and the archive](deleting-on-servers.md) †: Bytes go only after a durable record has declared them dead. The page lists each deletion with its evidence.
- [Backups under running processes, and two defaults that guessed](backups-and-guesses.md): A node sweeps only saves that it knows, `--domain` has no default, and a backup under running processes is a limit.

### Folders, buckets and archives

- [One interface for where bytes live](tiers.md): Hosts put and get segments through one interface, and the leader confirms and deletes them through another.
- [Bytes in a folder or a bucket](bytes-in-a-folder-or-a-bucket.md) †: Each segment is one object that never changes, in the nodes' format with no parity.
- [A run's catalog as numbered records](numbered-records.md) †: A run's catalog is a sequence of whole records, each created under the next free number.
- [Hosting the coordinator in the job's agents](hosting-the-coordinator.md): One of the job's agents hosts the coordinator, and a host gets in by proving that it can write the run.
- [A run's leader outlasts its storage](outlasting-the-storage.md) †: No error of the storage ends a leader, which goes on holding snapshots until it can write again.
- [Mounts that cache: NFS with `nocto`, and FUSE](mounts-that-cache.md): Each look forces the mount to refresh. On a FUSE mount that is not known to be exclusive, one host at a time writes a run.
- [Two mounts go on from one record](forks-on-mounts-that-cache.md): A run that moves to another such mount begins a new line of records, and takes in the old line's commits when they show.
- [Pins for readers that cannot write](leases.md): A reader that cannot write has the job's leader keep its step.
- [Readers ride along in a job's records](readers-ride-along.md): Readers' changes go into the job's next record, so that they do not delay it.
- [A restart uploads for hosts whose key has expired](uploading-for-a-refused-host.md): A restart writes the segments of hosts whose key has expired.
- [What deletes or replaces bytes in a folder or a bucket](deleting-in-folders-and-buckets.md) †: Whoever deletes lists the names, reads the newest record, and then deletes those names once.
- [What real clusters and clouds do](real-clusters-and-clouds.md): Agents put their key back after an epilog, timeouts follow recent uploads, and botocore reads AWS's profiles.
- [Copies and archives](copies-and-archives.md) †: A copy writes the same addresses and checksums in pieces that any process can resume, and an archive's pieces are dealt to the hosts.
- [An archive keeps whatever is in doubt, and gets every marked step](archives-in-doubt.md): An archive gets every kept or spared step. It follows the store's retention only while their bond is unbroken, and otherwise keeps all.

### Saves

- [The tiling check and the order of the manifest](tiling-and-manifest.md): Signed corners check that the shards cover a tensor exactly, and the manifest is ordered so that a host reads few pages.
- [Comparing copies](comparing-copies.md) †: A tensor whose copies differ fails the save, unless `may_differ` names it.
- [Comparing replicas in one pass](comparing-in-one-pass.md): Replicas are compared in full, by a hash whose parts add up, so a rank reads each byte once.
- [Declaring DDP's replicas](declaring-ddp-s-replicas.md): DDP's ranks agree once on the names that they share, and then each stages only its part of a snapshot.
- [Tries are ordered, and not inferred](ordering-tries.md): A restore through another object waits until no save of its process can still be joined. A rollback that the store cannot see needs `generation`.
- [What handles a failure, and how a program ends](handling-failures.md): Only a look at an outcome's status handles a failure, and two unhandled faults of the program in a row raise.
- [Saves at exit, and other versions](saves-at-exit.md) †: The C library starts our threads when Python refuses to at its exit.
- [The last sound step](the-last-sound-step.md): A commit measures each tensor as it encodes it, and retention spares the newest step with no NaN.
- [Overlap without guesses](overlap-without-guesses.md) †: An overlapped copy reads only a clone on a device, or pages that the kernel watches. The call copies all else.
- [A cheap watch](a-cheap-watch.md): Watched arrays move to huge pages, and neighbours are watched as one range.
- [Copies from devices](copies-from-devices.md) †: A thread copies from the device on one side stream into page-locked arenas, and never waits past `stall_limit`.
- [One kept clone, and a hash on the device](a-kept-clone.md): A rank keeps one clone of the parts that it writes, and hashes the rest on the device.
- [Waiting for transfers to page-locked tensors](page-locked-tensors.md): A save whose state has page-locked tensors first waits for the current stream.
- [What sound memory must cover](what-sound-memory-must-cover.md): Checksums begin and end at the agent, since a host's memory is taken to be sound.

### Snapshots

- [Snapshots are saves that stop early](snapshots.md) †: A snapshot is a save that stops once all ranks have staged it, and is committed by the same path if it is needed.
- [Committing more often, snapshots with no mirror, or the mirror](lost-time.md): The mirror is the default, since it loses less time than more frequent commits, with a fifth of the writes.
- [Partners follow from the racks](racks.md): Partners are half way round a ring of the hosts in order of rack, with at most four mirrors on a host.
- [Snapshots are held at the slowest host's pace](slow-hosts.md): Snapshots are held at the slowest host's pace, and a part that falls behind goes to its next partner.
- [`held` is said only when it is known](held-only-when-known.md): A leader tells an outcome only if no rank can have heard another, and says `held` only if the record protects the snapshot.
- [Hosts tell a new leader their past](hosts-tell-their-past.md) †: Each host tells a new leader how its last snapshots ended, and a program is blamed only for what that rules out.
- [Could a restart choose its step from what the holders say?](a-census-of-the-holders.md) A restart or a verb asks the hosts what they hold, and one pure function chooses the step.
- [The leader asks the hosts that do not call](asking-late-hosts.md) †: The record has the hosts' addresses, and a host is silent only if it neither calls nor answers.
- [One rule for giving a held snapshot up](giving-a-snapshot-up.md) †: A held snapshot is given up only if a part's holders lack it, are silent for 60 s, or get no further for five minutes. An outage does not count.
- [Any holder supplies a part, and a running upload is not dropped](sick-hosts.md) †: A partner also uploads a part whose owner falls behind, and a request for a newer snapshot does not drop a running upload.
- [A stranded snapshot is no longer parked](no-parking.md): No agent frees a held part for lack of memory. It moves the part to its disk.
- [A fence ends no snapshot](fences-end-no-snapshot.md): A launch adopts the snapshots of those that it fences, until it holds or commits one of its own.
- [No read and no copy ends uncommitted work](reads-end-no-work.md): Only a rewind, a removal or a newer job's own step ends work that is not committed.
- [A restart within the process](restarts-within-a-process.md): A new launch takes those that its process has left open for failed, and rescues their snapshots.
- [Where a rescue ends](limits-of-a-rescue.md) †: Every wait for a failed job has a bound, and `flush` fails if it cannot know that nothing is left.
- [Five losses that are limits, and why](limits-of-snapshots.md) †: A loss counts as a limit only if the fault model excludes it and a test shows what happens, as when both copies of a part are lost.

### Memory, local disks and schedulers

- [A host's footing](a-footing.md): A host keeps as many arenas and mirrors in memory as fit, and the rest on its disk. The agent gives each rank an allowance.
- [Staying within a host's memory](staging-memory.md) †: A rank looks at the free memory again and again while it touches an arena's pages.
- [The agent's buffers and the memory that is free](buffers-and-free-memory.md) †: Transfers narrow when memory is short, and an arena is prepared only after the restore.
- [The agent's buffers beside a restart](buffers-beside-a-restart.md): An agent's buffers take only what the workers left free when they last staged.
- [A running job's parts on the hosts' disks](parts-on-the-disk.md): The leader chooses which snapshots all hosts write to their disks, within one drive write a day by default.
- [What a restart finds on the hosts' own disks](the-local-disk.md) †: A part that a new agent finds on its disk is one more copy in the census, whatever the host is now called.
- [What agents of other names leave on a disk](strays.md): A commit removes what the run's earlier launches left on that disk under other names.
- [Giving a host back to its service agent](service-agent.md): An agent that workers have started passes their sockets to the host's service agent between two saves.
- [Outliving the scheduler's notice](outliving-the-notice.md) †: After SIGTERM, torchrun, `shardline run` or the worker itself waits until the host's work is safe.
- [A notice is spent on the held snapshot first](the-held-snapshot-first.md): If both holders of a part must stop, the held snapshot is committed before a newer one.
- [A whole snapshot at the notice](a-whole-snapshot-at-notice.md): With few arenas, no rank dies of SIGTERM while another could still need it for a whole snapshot.
- [A part is deleted only on proof](only-on-proof.md): An agent deletes a part only for a failed checksum or on its own store's word, and claims only what it can commit.

### Restores

- [A restore only reads](a-restore-only-reads.md) †: A restore discards no snapshot unless it rewinds.
- [A retry waits for all ranks](a-retry-waits-for-all-ranks.md): After a restore has raised on a rank, its next one is answered only once all ranks have asked.
- [A reader of "held" knows what is held, or raises](held-is-known-or-refused.md): A reader of `"held"` that cannot learn what is held waits and then raises, and does not get an older step.
- [Restoring from memory](restoring-from-memory.md) †: A restore reads a snapshot from its holders by an ordinary manifest, and one write to the record settles it for all ranks.
- [Not waiting at all: overlapped copies and warm restores](overlap-and-warm-restores.md) †: A dead job's last commit stays in its arenas, and a restore reads those before the storage.
- [Restoring into a state that has changed](changed-states.md) †: `describe` makes the restore's pin early, and casts, renames and resizes happen in the worker alone.
- [Who reads a block from storage](homes.md) †: Hosts tell the leader what they want, and one owner reads each shared block for all.
- [When rows become columns](rows-as-columns.md) †: A host that wants little of each block is sent strips, and works its pieces out in rounds.
- [Rows become columns at 5 TB](lots.md) †: Strips come in large partitions, and an owner that is full makes its readers wait.
- [One failing agent in a restore of shared blocks](one-failing-agent.md): Owners drop what every live host has passed, and a worker tells a new agent what it has copied already.
- [Scheduling the links of a restore](scheduling-the-links.md): A peer is given up for the time that it leaves the link idle, and hosts go round the owners in laps.
- [Fetching each replicated byte once](broadcast.md): With `broadcast=True`, one rank fetches each replicated byte, and the process group passes it on. It is off by default.

### Runs, retention and operators

- [What a job may do to a run](jobs-and-runs.md) †: A launch fences older ones at its first save or rewind, and not by joining. A rewind must be asked for.
- [A first save continues the run, and retention belongs to it](continuing-a-run.md): A first save must continue the run, retention belongs to the run, and no checkpoint goes for its age alone.
- [A checkpoint keeps the retention that it was committed under](earlier-retention.md): A checkpoint goes only if both the present retention and the one that it was committed under allow that.
- [Retention spares the highest steps](highest-steps.md): A run keeps its `keep_last` highest steps as well as its newest commits.
- [Sparing a trainer's steps](sparing-a-trainers-steps.md) †: A trainer's save is spared from its commit on, until the trainer releases it.
- [`keep` waits for a held snapshot of its step](keep-and-snapshots.md) †: `keep` waits for a job that holds a new snapshot of that step.
- [A kept step makes way for a job that has been rewound](a-kept-step-makes-way.md): After a rewind, a kept step that is saved again takes a negative number and stays kept.
- [Verbs that delete: drain, rm and kept steps](operators-verbs.md) †: A drain counts a node's fragments as lacking and lets repair work, `rm` goes by serials, and nodes verify their own disks.
- [Removing a run, and giving up a lost step](removing-runs.md) †: A removed run keeps its record and fences every launch, and `rm --lost` must first find the step lost.
- [Following a run](following-a-run.md): A follower passes a cursor with an ordinary restore, and retention spares its step and the next 16.
- [Keeping the step that a branch starts from](branches.md): A parent lists its branches, and keeps their starting steps until their own records show no further need.
- [A branch that is started again](a-branch-s-rename.md): A branch leaves out of `rename` whatever its own checkpoint shows to be done.
- [Timelines of saves and restores](timelines.md): Hosts report spans on their own clocks, and a commit's timeline is stored in its manifest.
- [Finding a divergence](finding-a-divergence.md): `diff` ranks tensors by their relative change, and `report` names the commit at which the norms begin to jump.
- [Seeing that a run is protected](seeing-that-a-run-is-protected.md): One function judges a run from its record and what a leader sees, for `status --check` and the metrics alike.
- [Preemption under Slurm, and watching snapshots](preemption-and-watching-snapshots.md) †: The held step is read from the live snapshots when somebody asks, and snapshots have a counter of their own.
- [Small switches that are off by default](small-switches.md) †: A default loses nothing, trusts nobody and opens no port. The page says why each small switch is off.
- [A run records its history](a-run-records-its-history.md): Each commit names its line of work, and one module says what has led to what. Only a rewind abandons.

### Security

- [Tokens, hostile input and TLS](security.md) †: The job's token is derived from the operator's and allows only listed requests, and a gate guards etcd's port.
- [Encrypted by default](encrypted-by-default.md): Every link has TLS 1.3 with a throwaway certificate, and both ends prove the token within it.
- [TLS on threads](tls-on-threads.md) †: One C call moves a whole payload through OpenSSL, without the GIL.
- [A token for some runs](run-tokens.md): A run token carries a signed grant for a pattern, and servers check every run that a request names.

### The state

- [The stored tree](the-stored-tree.md) †: A save stores the state's containers and keys, and an object loads the tree that it saved.
- [Values come back as they were, or are refused](values-as-they-were.md) †: A value comes back with its exact type, or the save refuses it by name.
- [A value that differs goes to its own rank or its own group, or is refused](values-that-differ.md): A value that differs between ranks goes to its own rank or parameter group, or the restore is refused.
- [Keyed values, registered types and low-bit optimizers](keyed-values.md) †: `Keyed` is an ordinary value under a longer name, other types must be registered, and torchao's optimizer states are taken apart.
- [The places of shards](places-of-shards.md): A tensor that says where it lies is believed. Any other is refused unless just one place fits.
- [Optimizers by name, DDP's buffers, and lists of dicts](optimizers-by-name.md) †: An optimizer's state goes by its parameters' names, and DDP's buffers are the first rank's.
- [Experts as views, converted names and new parameters](models-that-change.md): A module's loading code gets saved names that it may convert, and a new parameter keeps its fresh state under `missing="skip"`.
- [Where a PyTorch program gets what its own files give](as-with-pytorch-s-files.md): A wrong answer is a bug if PyTorch's or DCP's own files get the case right, and a test runs both.
- [Can any rule mend the last four wrong resumes?](what-was-never-saved.md) What an earlier release never stored cannot be mended, so such a resume warns or is refused.

### Adapters, imports and exports

- [The PyTorch layer](pytorch.md) †: Our own loop copies plain host tensors and torch copies the rest. A `StorageWriter` keeps one launch for its process.
- [Staging tensors that wrap others](wrapper-tensors.md): `async_save` stages the items of a tensor that wraps another, through a subclass of DCP's copier.
- [Running in the environments that labs pin](pinned-environments.md): Shardline runs on torch 2.6 and later, NumPy 1.26 and conda's Python, and one file has all that differs between releases of torch.
- [Going through a trainer's own code](trainers-own-code.md): An adapter calls the methods and hooks that the trainer's own checkpoint calls.
- [Which of a trainer's saves give way in an outage](trainers-in-an-outage.md): After 10 s of an outage, a routine save is left out before the trainer notes it. A best or final one waits.
- [The adapter for torchtitan](torchtitan.md): The adapter extends torchtitan's own manager, and each rank cuts its fused weights without a gather.
- [The adapter for Megatron Core](megatron.md) †: The adapter replaces Megatron's `save` and `load`, and stores the optimizer's flat ranges as boxes, with no gather.
- [Frozen layers and experts under Megatron](megatron-frozen-layers.md): Each layer's and expert's optimizer state has a name of its own, so that any may be frozen.
- [Adapters for Lightning, DeepSpeed and Transformers](three-more-trainers.md) †: DeepSpeed's ranges are read from the parameters' own offsets, and Transformers gets a subclass of its Trainer.
- [Numbering Lightning's saves](numbering-lightning-s-saves.md) †: Each of Lightning's saves is the run's next step, whatever its `global_step`.
- [Keeping Lightning's contract](keeping-lightning-s-contract.md) †: A save leaves a pointer at its path, hooks see the real weights, and a program's own saves are files.
- [Lightning's place in the data, beside its own files](lightning-beside-its-files.md): A Lightning job resumes exactly wherever it does with its own files, and only a breach of that is a bug.
- [JAX: a save that survives donation](jax.md) †: An overlapped save queues a transfer to pinned host memory, so the program may donate its state at once.
- [Where a JAX leaf comes back](jax-places.md): A leaf comes back in its template's format, and an unreduced array is stored as its terms.
- [Going wide with JAX and the DCP backend](going-wide-with-adapters.md): JAX's boxes are kept between saves, and `async_save` uses its huge pages again.
- [What an import keeps](what-an-import-keeps.md): An import reads, keeps or names every file in its folder.
- [Large segments for an import, and the scrub of a large disk](import-segments.md): An import streams large segments, and reads a section again if a node fails.
- [Exports to Hugging Face](exports-to-hugging-face.md): An export takes its names from the model's own files, and refuses any difference.

### Speed on one host and its links

- [The cost of one overlapped call](cost-of-a-call.md) †: A save keeps each tensor's box between calls, and reads its address anew.
- [A call with 14,400 names](a-call-with-many-names.md) †: Scalars are taken in bulk, and each tensor is visited once.
- [Garbage collections during a call](collections-during-a-call.md): Python's collector is off during a save's call.
- [The cost of a byte](cost-of-a-byte.md) †: Nodes use direct I/O and not the page cache, and a payload moves in one call.
- [What limited saves and restores, in the order found](requests-and-links.md) †: A node admits transfers in turn and tells the others that they are queued, and one request names many blocks.
- [Slow and lossy links: why work was repeated](slow-links.md): The number of turns follows the link's speed, and a reader asks a spare node for a reply that lags its fellows.
- [Short queues: one cause for nodes marked down and for slow dense restores](short-queues.md): Clients ask for small packets, and limit their window once packets come out of order.
- [Dead connections after a power cut](power-cuts.md): TCP keepalives during a call end the connections that a power cut has left.
- [How fast a snapshot is held](mirror-speed.md) †: A mirror travels in large pieces, and a plain value's box has room to grow, so that the plan stays.
- [The pump, loans and huge pages](the-pump.md) †: One native call moves and checksums a payload, workers read their host's arenas directly, and shared memory has huge pages.
- [Disks and buckets at their speed](disks-at-their-speed.md) †: A node checks records as they arrive, and a bucket is read in whole answers.
- [Fewer requests for the same memory](fewer-requests.md) †: A host joins its reads from nodes in pairs, since their number is the limit.
- [A resume, from the constructor to the last byte](a-quicker-resume.md): An agent starts with few imports and reports each worker at once, and workers read a folder's segments themselves.
- [Following the waits of commits and restores](following-the-waits.md): A save is hashed while it is written, and a worker copies its waiting loans together.

### Very large jobs

- [The leader at 16,384 writers, and at 5 TB](leader-at-size.md) †: The leader keeps the nodes' listings as arrays, and works on large ones in a thread.
- [Many names](many-names.md): Small copies reach the leader in bundles, and a host's neighbouring slices are one chunk.
- [Planning a save of 660,000 names](660000-names.md) †: Equal rows are sent as series, large plans are made in a child process, and a host folds its fingerprints into one tally.
- [Planning by boxes, with names in columns](planning-by-boxes.md): The planner works on each distinct box once, with the names in columns.
- [A plan is made once](stored-plans.md): A large plan is stored as a save's bytes are, so that a new leader need not make it again.
- [A worker reads the names that it asks about](names-by-pages.md): A worker unpacks only the pages of names that it asks about.
- [One agent of each group calls the leader](combiners.md) †: The hosts of each 256 ranks call the leader through one of their agents.
- [A combiner merges](summaries.md): That agent merges its hosts' routine news into one summary, which loses nothing and may be repeated.
- [Planning a restore on 6,144 hosts](one-answer-for-all-readers.md) †: A large answer of the leader's is the same for all hosts, and each picks its own part.
- [Joins and restores of very large jobs](joins-and-restores-at-size.md): A crowd's handshakes wait in line, combiners keep the manifest's pages, and teams of hosts relay small hot blocks.
- [What a host pays for each peer and request](what-a-host-pays-per-peer.md): Small partitions with the same readers get the same owners, and one timer watches all of a host's requests.

### Testing and the tree

- [The simulator](simulator.md): The real servers run on virtual time, through a storm of faults and then one that lasts.
- [Sharpening the simulator](sharper-simulator.md) †: The simulator shrinks the constants by name, and planted bugs show what its checks can see.
- [What the simulator judges, and what it excuses](what-the-simulator-judges.md): Each of the simulator's violations and excuses has an exact rule, which this page lists.
- [The history checker](history-checker.md) †: A record of what real clients send and get under random faults is judged against each promise.
- [Why the history checker missed the silent losses](why-the-checker-missed.md): The checker's programs make mistakes too, and the store must refuse when it has cause and only then.
- [Checking snapshots on real processes](checking-snapshots.md) †: Jobs with snapshots have a run of their own in that checker, with its own floors.
- [Narrower excuses](narrower-excuses.md) †: An excuse needs a cause in the record, and ends when that does.
- [A thousand saves in a row](soak.md): A thousand disturbed saves must leave memory, descriptors and disks level.
- [Three sizes of test run](quick-tests.md) †: `make test` runs one list that has a test of each promise, and `make test-all` runs the rest.
- [A tiny run of each benchmark](checks/benchmarks-in-ci.md): Each benchmark has a tiny run among the tests.
- [The benchmark's workload](benchmark-workload.md): The benchmark's state has the real job's shape, and each item is a hash of its position, so every byte is checked.
- [One command for the headline](one-command-for-the-headline.md): One command measures the day of all three targets, and labels each input that is only assumed.
- [Folders that show the design, and the field's own words](regrouping.md): Folders follow the design and names are the field's own. Pages from before that keep the old words.
- [CI on 8 cores](ci-on-8-cores.md): Random runs and searches are in `make test-large`, and all other tests run side by side in CI.

## Measurements and trials

These decide nothing by themselves. [The page on performance](../docs/performance.md) has the current figures.

- [The baseline](baseline.md): The first version that did the main job, against which later gains are measured.
- [Measurements until 2346c71](earlier-measurements.md): The page on performance as it stood at 2346c71.
- [Measurements at 6a8171e8](measurements-at-6a8171e8.md): The same page at that commit.
- [Measurements at 7ec750e9](measurements-at-7ec750e9.md): The same page at that commit, with the figures of some twenty earlier ones.
- [Timing the main job](timing-the-main-job.md): The main job against the baseline and 09a6c82a, where its time goes, and the other runs behind the page on performance.
- [Timing the landed code, and what became slower](timing-the-landed-code.md): What the work on the stall, the resume and TLS gained, and what became slower.
- [Timing the tenant and the leader](timing-the-tenant-and-the-leader.md): A host with little memory, and the leader of 4,096 hosts, against their goals.
- [Timing a restart after each kind of failure](failures.md): The time of a restart, and the steps lost, after each kind of failure.
- [Where a restore and a commit wait](where-a-restore-waits.md) †: A timeline of a cold restore and of a commit on one machine.
- [Where the time goes at the full count](where-the-time-goes.md): Each phase of the main job on 197 machines, against what the hardware allows.
- [Real agents and real bytes at the full count](real-bytes-at-the-full-count.md): 4,096 real agents lose a rack and the leader, and resume.
- [A restart at the real size](a-restart-at-the-real-size.md): Three more such runs, with what still stands in the way.
- [Snapshots on separate machines](snapshots-on-machines.md) †: Hosts are destroyed under a job with snapshots.
- [Are 512 nodes taken for down only because they share a machine?](512-nodes-on-one-machine.md) Live nodes were marked down for lack of cores, and the leader's pauses came from cycles of garbage.
- [Following the deployment page](deployment.md): The manual's steps, run as they are written on eleven machines.
- [Careless programs against the rules and the snapshots](careless-programs.md) †: Fifty programs, each with one ordinary slip.
- [Attacking the adapters](attacking-the-adapters.md) †: Real trainers under faults, and what following their pages found.
- [What a review of TLS on threads found](tls-review.md): Five faults in our own calls to OpenSSL.
- [Bugs found by the fault tests](bugs-found.md) †: The bugs that the first fault tests found.
- [The kinds of fault that the checkers never made](kinds-of-fault.md): The faults that neither checker used to make, and where each is made now.
- [The suspicions that nobody had tried](suspects.md): What became of the suspicions that a review had left untried.
- [Leads that have no test](last-leads.md) †: Leads that had no test, all of which are settled.

## Replaced pages

These designs are gone as a whole. Their pages still say why they were chosen, and what went wrong.

| Page | What took its place |
|---|---|
| [Dead nodes and full disks must not stop a new leader](witnesses.md) | The changing list of witnesses and its small quorums have given way to [fixed voters](voters.md). |
| [Whom a recovery believes](whom-a-recovery-believes.md) | Nodes no longer outvote each other's terms, and `recover` goes by a quorum of [fixed voters](voters.md). |
| [Guarding overlapped saves](guarding-overlapped-saves.md) | Versions, samples and the search for a tensor's owner no longer guard a copy, which [reads only a clone or watched pages](overlap-without-guesses.md). |
| [Comparing a snapshot's copies](comparing-snapshots.md) | A snapshot no longer gets spot checks, but [the commit's full comparison](bugs/held-snapshot-can-never-commit.md), now [in one pass](comparing-in-one-pass.md). |
| [A restore that raises](restores-that-raise.md) | This rule was first [widened to any restore that raises on every rank](bugs/failed-restore-discards-held-snapshot.md), and now [no restore discards a snapshot unless it rewinds](a-restore-only-reads.md). |
| [How an archive knows that a step descends from its latest](descent.md) | A run no longer records its descent, and [an archive keeps whatever is in doubt](archives-in-doubt.md). |
| [Guessing a stream's place in Lightning](guessing-a-stream-s-place.md) | The attempt was undone, and [a comparison with Lightning's own files](lightning-beside-its-files.md) has replaced the tests that this page names. |
