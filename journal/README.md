# The journal

Each page records one design decision: the problem, the options that were tried with their numbers, and what failed. A page describes its own day, and a later one may have replaced its design. [The manual](../README.md#where-to-read-on) describes today's product.

[bugs/](bugs/) has a page for each bug (the latest seeds are [here](bugs/seeds-before-the-long-run.md)), [checks/](checks/) has the checks of the promises, and [replaced-tests/](replaced-tests/) says why tests changed with the rules.

## The store and its catalog

- [Fixed voters](voters.md)
- [As little durable state as will do](coordinator-state.md)
- [Losing the leader costs seconds, and not the save](failover.md)
- [A leader that is cut off: giving way, and relaying](giving-way.md)
- [Starting an etcd member on a disk that may be empty or old](etcd-members.md)
- [An etcd that is correct but slow](slow-etcd.md)
- [Telling the store from a copy of it, and a node's folder from somebody else's](identities.md)
- [Keeping one misconfigured process from upsetting a healthy store](strangers.md)
- [Whom a recovery believes](whom-a-recovery-believes.md)
- [A catalog that may be a copy, and one that only seems to be](a-catalog-that-may-be-a-copy.md)
- [Dead nodes and full disks must not stop a new leader](witnesses.md)
- [`status` when the store does not serve](status.md)
- [The leader at 16,384 writers, and at 5 TB](leader-at-size.md)
- [A catalog that takes longer than one request to read](a-catalog-in-pages.md)

## Folders and buckets

- [One interface for where bytes live](tiers.md)
- [Bytes in a folder or a bucket](bytes-in-a-folder-or-a-bucket.md)
- [A run's catalog as numbered records](numbered-records.md)
- [Mounts that cache: NFS with `nocto`, and FUSE](mounts-that-cache.md)
- [Two mounts go on from one record](forks-on-mounts-that-cache.md)
- [A restart uploads for hosts whose key has expired](uploading-for-a-refused-host.md)
- [Readers ride along in a job's records](readers-ride-along.md)
- [What real clusters and clouds do](real-clusters-and-clouds.md)
- [Hosting the coordinator in the job's agents](hosting-the-coordinator.md)
- [A run's leader outlasts its storage](outlasting-the-storage.md)
- [Pins for readers that cannot write](leases.md)
- [Copies and archives](copies-and-archives.md)
- [How an archive knows that a step descends from its latest](descent.md)
- [An archive keeps whatever is in doubt, and gets every marked step](archives-in-doubt.md)
- [What deletes or replaces bytes in a folder or a bucket](deleting-in-folders-and-buckets.md)

## Bytes on the nodes

- [Small blocks, each striped over all nodes, with checksums inline](stripes-and-checksums.md)
- [Two copies, k+1 or k+2](choice-of-code.md)
- [Streamed segments](streamed-segments.md)
- [Failure domains](failure-domains.md)
- [Backups under running processes, and two defaults that guessed](backups-and-guesses.md)
- [Placement, and nodes that only the hosts can see to be bad](placement.md)
- [A node's health is concluded once](node-health.md)
- [Disks that are sick but not dead](sick-disks.md)
- [A node that restarts during a save](nodes-that-restart-in-a-save.md)
- [Saves onto nearly full disks](nearly-full-disks.md)
- [Level disks](level-disks.md)
- [Where the fragments are, with 500 checkpoints kept](where-fragments-are.md)
- [Repair, scrub, and a catalog that is lost](repair-and-recovery.md)
- [Repair beside jobs, and announced maintenance](repair-beside-jobs.md)
- [Repair that leaves room, and one fragment on each disk](room-and-spread.md)
- [Repair, scrub and garbage at the real size](upkeep.md)
- [One reconciler for `ls`, repair, collection and drain: tried, and not taken](one-reconciler.md)
- [Dead connections after a power cut](power-cuts.md)
- [Every place on servers that deletes or replaces stored bytes](deleting-on-servers.md)

## Saves and snapshots

- [Snapshots are saves that stop early](snapshots.md)
- [The tiling check and the order of the manifest](tiling-and-manifest.md)
- [The last sound step](the-last-sound-step.md)
- [Finding a divergence](finding-a-divergence.md)
- [Seeing that a run is protected](seeing-that-a-run-is-protected.md)
- [Comparing copies](comparing-copies.md)
- [Comparing replicas in one pass](comparing-in-one-pass.md)
- [Declaring DDP's replicas](declaring-ddp-s-replicas.md)
- [Comparing a snapshot's copies](comparing-snapshots.md)
- [Tries are ordered, and not inferred](ordering-tries.md)
- [Hosts tell a new leader their past](hosts-tell-their-past.md)
- [Staying within a host's memory](staging-memory.md)
- [The agent's buffers and the memory that is free](buffers-and-free-memory.md)
- [The agent's buffers beside a restart](buffers-beside-a-restart.md)
- [A host's footing](a-footing.md)
- [Waiting for transfers to page-locked tensors](page-locked-tensors.md)
- [One kept clone, and a hash on the device](a-kept-clone.md)
- [Overlap without guesses](overlap-without-guesses.md)
- [Guarding overlapped saves](guarding-overlapped-saves.md)
- [Not waiting at all: overlapped copies and warm restores](overlap-and-warm-restores.md)
- [Copies from devices](copies-from-devices.md)
- [Any holder supplies a part, and a running upload is not dropped](sick-hosts.md)
- [A stranded snapshot is no longer parked](no-parking.md)
- [Where a rescue ends](limits-of-a-rescue.md)
- [`keep` waits for a held snapshot of its step](keep-and-snapshots.md)
- [A kept step makes way for a job that has been rewound](a-kept-step-makes-way.md)
- [Giving a host back to its service agent](service-agent.md)
- [Preemption under Slurm, and watching snapshots](preemption-and-watching-snapshots.md)
- [Outliving the scheduler's notice](outliving-the-notice.md)
- [A whole snapshot at the notice](a-whole-snapshot-at-notice.md)
- [A running job's parts on the hosts' disks](parts-on-the-disk.md)
- [What a restart finds on the hosts' own disks](the-local-disk.md)
- [What agents of other names leave on a disk](strays.md)
- [Saves at exit, and other versions](saves-at-exit.md)
- [Running in the environments that labs pin](pinned-environments.md)
- [Staging tensors that wrap others](wrapper-tensors.md)
- [What handles a failure, and how a program ends](handling-failures.md)
- [A cheap watch](a-cheap-watch.md)
- [Partners follow from the racks](racks.md)
- [A notice is spent on the held snapshot first](the-held-snapshot-first.md)
- [Snapshots are held at the slowest host's pace](slow-hosts.md)
- [A term outlasts an outage of the catalog](training-through-outages.md)
- [Which of a trainer's saves give way in an outage](trainers-in-an-outage.md)
- [The leader asks the hosts that do not call](asking-late-hosts.md)
- [A fence ends no snapshot](fences-end-no-snapshot.md)
- [Giving a snapshot up](giving-a-snapshot-up.md)
- [No read and no copy ends uncommitted work](reads-end-no-work.md)
- [Could a restart choose its step from what the holders say?](a-census-of-the-holders.md)
- [`held` is said only when it is known](held-only-when-known.md)
- [Five losses that are limits, and why](limits-of-snapshots.md)

## Restores

- [A restore only reads](a-restore-only-reads.md)
- [A restore that raises](restores-that-raise.md)
- [A retry waits for all ranks](a-retry-waits-for-all-ranks.md)
- [A restart within the process](restarts-within-a-process.md)
- [A reader of "held" knows what is held, or raises](held-is-known-or-refused.md)
- [Who reads a block from storage](homes.md)
- [One failing agent in a restore of shared blocks](one-failing-agent.md)
- [When rows become columns](rows-as-columns.md)
- [Rows become columns at 5 TB](lots.md)
- [Restoring into a state that has changed](changed-states.md)
- [Restoring from memory](restoring-from-memory.md)
- [Fetching each replicated byte once](broadcast.md)
- [Scheduling the links of a restore](scheduling-the-links.md)
- [Planning a restore on 6,144 hosts](one-answer-for-all-readers.md)

## Runs and operators

- [A first save continues the run, and retention belongs to it](continuing-a-run.md)
- [What a job may do to a run](jobs-and-runs.md)
- [A checkpoint keeps the retention that it was committed under](earlier-retention.md)
- [Retention spares the highest steps](highest-steps.md)
- [Verbs that delete: drain, rm and kept steps](operators-verbs.md)
- [Removing a run, and giving up a lost step](removing-runs.md)
- [Timelines of saves and restores](timelines.md)
- [Following the deployment page](deployment.md)
- [Tokens, hostile input and TLS](security.md)
- [TLS on threads](tls-on-threads.md)
- [What a review of TLS on threads found](tls-review.md)
- [Encrypted by default](encrypted-by-default.md)
- [Following a run](following-a-run.md)
- [Keeping the step that a branch starts from](branches.md)
- [A branch that is started again](a-branch-s-rename.md)
- [A token for some runs](run-tokens.md)
- [Small switches that are off by default](small-switches.md)

## The state and the adapters

- [The stored tree](the-stored-tree.md)
- [A value that differs goes to its own rank or its own group, or is refused](values-that-differ.md)
- [Can any rule mend the last four wrong resumes?](what-was-never-saved.md)
- [Where a PyTorch program gets what its own files give](as-with-pytorch-s-files.md)
- [What sound memory must cover](what-sound-memory-must-cover.md)
- [Experts as views, converted names and new parameters](models-that-change.md)
- [The places of shards](places-of-shards.md)
- [Values come back as they were, or are refused](values-as-they-were.md)
- [Keyed values, registered types and low-bit optimizers](keyed-values.md)
- [The PyTorch layer](pytorch.md)
- [Optimizers by name, DDP's buffers, and lists of dicts](optimizers-by-name.md)
- [The adapter for torchtitan](torchtitan.md)
- [The adapter for Megatron Core](megatron.md)
- [JAX: a save that survives donation](jax.md)
- [Where a JAX leaf comes back](jax-places.md)
- [Numbering Lightning's saves](numbering-lightning-s-saves.md)
- [What an import keeps](what-an-import-keeps.md)
- [Large segments for an import, and the scrub of a large disk](import-segments.md)
- [Exports to Hugging Face](exports-to-hugging-face.md)
- [Adapters for Lightning, DeepSpeed and Transformers](three-more-trainers.md)
- [Sparing a trainer's steps](sparing-a-trainers-steps.md)
- [Keeping Lightning's contract](keeping-lightning-s-contract.md)
- [Guessing a stream's place in Lightning](guessing-a-stream-s-place.md)
- [Lightning's place in the data, beside its own files](lightning-beside-its-files.md)
- [Going through a trainer's own code](trainers-own-code.md)
- [Frozen layers and experts under Megatron](megatron-frozen-layers.md)

## Speed

- [Committing more often, snapshots with no mirror, or the mirror](lost-time.md)
- [The cost of one overlapped call](cost-of-a-call.md)
- [A call with 14,400 names](a-call-with-many-names.md)
- [Many names](many-names.md)
- [The cost of a byte](cost-of-a-byte.md)
- [What limited saves and restores, in the order found](requests-and-links.md)
- [How fast a snapshot is held](mirror-speed.md)
- [Slow and lossy links: why work was repeated](slow-links.md)
- [Short queues: one cause for nodes marked down and for slow dense restores](short-queues.md)
- [Snapshots on separate machines](snapshots-on-machines.md)
- [The benchmark's workload](benchmark-workload.md)
- [The baseline](baseline.md)
- [Measurements until 2346c71](earlier-measurements.md)
- [Measurements at 6a8171e8](measurements-at-6a8171e8.md)
- [Timing a restart after each kind of failure](failures.md)
- [Garbage collections during a call](collections-during-a-call.md)
- [Disks and buckets at their speed](disks-at-their-speed.md)
- [Are 512 nodes taken for down only because they share a machine?](512-nodes-on-one-machine.md)
- [Planning a save of 660,000 names](660000-names.md)
- [Planning by boxes, with names in columns](planning-by-boxes.md)
- [A plan is made once](stored-plans.md)
- [A worker reads the names that it asks about](names-by-pages.md)
- [One agent of each group calls the leader](combiners.md)
- [A combiner merges](summaries.md)
- [Real agents and real bytes at the full count](real-bytes-at-the-full-count.md)
- [Where the time goes at the full count](where-the-time-goes.md)
- [The pump, loans and huge pages](the-pump.md)
- [A resume, from the constructor to the last byte](a-quicker-resume.md)
- [Timing the landed code, and what became slower](timing-the-landed-code.md)
- [Following the waits of commits and restores](following-the-waits.md)
- [Where a restore and a commit wait](where-a-restore-waits.md)
- [Fewer requests for the same memory](fewer-requests.md)
- [What a host pays for each peer and request](what-a-host-pays-per-peer.md)
- [Joins and restores of very large jobs](joins-and-restores-at-size.md)
- [Leaving a silent leader](leaving-a-silent-leader.md)
- [A restart at the real size](a-restart-at-the-real-size.md)
- [Timing the tenant and the leader](timing-the-tenant-and-the-leader.md)

## Testing and the tree

- [The simulator](simulator.md)
- [Sharpening the simulator](sharper-simulator.md)
- [The history checker](history-checker.md)
- [Checking snapshots on real processes](checking-snapshots.md)
- [Why the history checker missed the silent losses](why-the-checker-missed.md)
- [Narrower excuses](narrower-excuses.md)
- [The kinds of fault that the checkers never made](kinds-of-fault.md)
- [Careless programs against the rules and the snapshots](careless-programs.md)
- [Going wide with JAX and the DCP backend](going-wide-with-adapters.md)
- [Attacking the adapters](attacking-the-adapters.md)
- [The suspicions that nobody had tried](suspects.md)
- [Leads that have no test](last-leads.md)
- [Bugs found by the fault tests](bugs-found.md)
- [A thousand saves in a row](soak.md)
- [Three sizes of test run](quick-tests.md)
- [A tiny run of each benchmark](checks/benchmarks-in-ci.md)
- [The promises, checked with censuses, local disks and rewinds](checks/promises-checked-with-censuses-and-local-disks.md)
- [Tests that changed with the rules](replaced-tests.md)
- [The excuses for little memory, read a second time](checks/little-memory-second-read.md)
- [The rules of 0.2.0, read a second time](checks/the-rules-of-0.2.0-second-read.md)
- [Folders that show the design, and the field's own words](regrouping.md)
- [What the simulator judges, and what it excuses](what-the-simulator-judges.md)
