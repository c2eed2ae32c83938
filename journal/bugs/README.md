# The bugs, by cause

Each page tells how one bug showed, its cause, the fix and the test. Each is filed under its main cause, with the oldest of a family first.
A page that says "open" speaks of its own day. [The known issues](../../docs/known-issues.md) list what is open now, and [the journal's index](../README.md) has the rules that hold.

Three lessons run through the families:

- **A guess has an exception.** The long families are chains in which each fix caused the next bug. They ended when one rule replaced the guess and deleted its mechanism.
- **Not knowing is no evidence.** Silence, an absence, an error and a timer that has run out were each taken for a fact. Where the store cannot know, it must ask, wait or refuse.
- **Authors test what they have thought of.** Most of these were found by testers who had not written the code, with ordinary programs, real processes and a trainer's own files to compare with.

| Area | Families |
|---|---|
| The catalog and its leader | [A second consensus, with exceptions](#a-second-consensus-with-exceptions)<br>[A copy or a stranger was taken for the store](#a-copy-or-a-stranger-was-taken-for-the-store)<br>[A backup was put back](#a-backup-was-put-back)<br>[An etcd member misjudged its disk or its fellows](#an-etcd-member-misjudged-its-disk-or-its-fellows)<br>[A new leader or agent knew less than the last](#a-new-leader-or-agent-knew-less-than-the-last)<br>[A request came late or twice, or a check was out of date](#a-request-came-late-or-twice-or-a-check-was-out-of-date)<br>[A pin or a launch ended too soon, or never](#a-pin-or-a-launch-ended-too-soon-or-never) |
| Snapshots | [Silence was taken for a loss](#silence-was-taken-for-a-loss)<br>[An agent took "I cannot tell" for "dead" or "absent"](#an-agent-took-i-cannot-tell-for-dead-or-absent)<br>[The minute was spent for nothing](#the-minute-was-spent-for-nothing)<br>[A copy was counted that was not there, or an arena was not free](#a-copy-was-counted-that-was-not-there-or-an-arena-was-not-free)<br>[The store tried to know whether a restore had returned](#the-store-tried-to-know-whether-a-restore-had-returned)<br>[Parking](#parking)<br>[Something harmless ended work that was not committed](#something-harmless-ended-work-that-was-not-committed)<br>[Work that had been replaced committed late](#work-that-had-been-replaced-committed-late)<br>[A rollback was inferred from counts](#a-rollback-was-inferred-from-counts)<br>[A sound program was blamed](#a-sound-program-was-blamed) |
| Disks, buckets and links | [Upkeep counted a copy that it could not rely on](#upkeep-counted-a-copy-that-it-could-not-rely-on)<br>[A full or read-only disk stopped its own cure](#a-full-or-read-only-disk-stopped-its-own-cure)<br>[An error was put in the wrong class](#an-error-was-put-in-the-wrong-class)<br>[No checksum covered the step between two checks](#no-checksum-covered-the-step-between-two-checks)<br>[A mount went, or showed another store](#a-mount-went-or-showed-another-store)<br>[A reader could not reach the job's coordinator](#a-reader-could-not-reach-the-jobs-coordinator)<br>[The agent's rights were not the job's](#the-agents-rights-were-not-the-jobs)<br>[A wait had no end, or no need](#a-wait-had-no-end-or-no-need)<br>[Descriptors, threads or memory ran out](#descriptors-threads-or-memory-ran-out)<br>[It worked only at the size of the tests](#it-worked-only-at-the-size-of-the-tests) |
| Retention and archives | [Retention did not know what the user wanted kept](#retention-did-not-know-what-the-user-wanted-kept)<br>[A number was taken for an identity](#a-number-was-taken-for-an-identity)<br>[An archive worked out descent and releases](#an-archive-worked-out-descent-and-releases)<br>[The archive was behind, and nobody was told](#the-archive-was-behind-and-nobody-was-told) |
| The trainer's process | [Signals, forks and the end of the interpreter](#signals-forks-and-the-end-of-the-interpreter)<br>[`close` misjudged how the program was ending](#close-misjudged-how-the-program-was-ending)<br>[The guard of an overlapped copy failed open](#the-guard-of-an-overlapped-copy-failed-open)<br>[We searched or hooked the whole process](#we-searched-or-hooked-the-whole-process) |
| The state | [Copies were compared too little, or too literally](#copies-were-compared-too-little-or-too-literally)<br>[The state's form was rebuilt from dotted names](#the-states-form-was-rebuilt-from-dotted-names)<br>[A value's owner was guessed from a rank's tensors](#a-values-owner-was-guessed-from-a-ranks-tensors)<br>[Optimizers and schedulers go by position](#optimizers-and-schedulers-go-by-position)<br>[Two names shared one memory](#two-names-shared-one-memory)<br>[A shard's place was guessed](#a-shards-place-was-guessed)<br>[A conversion changed a value](#a-conversion-changed-a-value) |
| Adapters and files | [DCP calls its backend in its own way](#dcp-calls-its-backend-in-its-own-way)<br>[An adapter went around the trainer's own code](#an-adapter-went-around-the-trainers-own-code)<br>[Master weights were left behind](#master-weights-were-left-behind)<br>[Lightning names a checkpoint by its path](#lightning-names-a-checkpoint-by-its-path)<br>[A resume lost its place in the data](#a-resume-lost-its-place-in-the-data)<br>[An import or an export assumed too much of a folder](#an-import-or-an-export-assumed-too-much-of-a-folder) |
| Security | [A peer proved too little](#a-peer-proved-too-little)<br>[A pickle came with the checkpoint](#a-pickle-came-with-the-checkpoint)<br>[A small request cost a server much](#a-small-request-cost-a-server-much) |
| Operating and testing | [An upgrade or a rewritten record lost something](#an-upgrade-or-a-rewritten-record-lost-something)<br>[A recipe or an environment was never tried](#a-recipe-or-an-environment-was-never-tried)<br>[A message said something false](#a-message-said-something-false)<br>[No store can tell the two cases apart](#no-store-can-tell-the-two-cases-apart)<br>[The fault was not the product's](#the-fault-was-not-the-products)<br>[Runs that found several bugs](#runs-that-found-several-bugs) |

## The catalog and its leader

### A second consensus, with exceptions

The nodes witnessed the catalog under quorums that were smaller than a majority and changed by themselves, with exceptions for pins, removals and stuck commits. Each exception gave a wrong answer, and each patch stalled some sound store. When fixes keep causing the next bug, replace the rule: [fixed voters](../voters.md) and plain majorities ended this family.

- [An old leader gave a stale latest step](two-leaders-give-a-stale-latest.md)
- [Two ranks of one restore got different steps](undone-pin-gives-ranks-different-steps.md)
- [Open: a store of two domains needs `recover --force` after losing one](replacing-one-of-two-servers-hangs.md)
- [After `rm` beside a stuck commit, the commit retired a step within `keep_last`](rm-beside-a-stuck-commit-costs-another-step.md)
- [After the loss of a server with most of the nodes, `status` was silent and `drain` hung](losing-the-largest-server-hangs-drain.md)
- [Open in part: the last of three domains could not be read](last-domain-cannot-be-read.md)
- [An old leader still confirmed a commit, which was lost](old-leader-still-confirms-a-commit.md)
- [Nodes that had restarted could not carry the store through a loss](restarted-nodes-cannot-carry-the-store.md)
- [Two ranks got different steps if the undone pin was made beside a stuck commit](stuck-commit-gives-ranks-different-steps.md)
- [Two leaders both confirmed commits, with all disks well](two-leaders-commit-on-healthy-disks.md)
- [A leader confirmed a change on polls from before it was witnessed](a-change-is-confirmed-on-earlier-polls.md)
- [A new leader did not make sure that the old one could not go on](a-new-leader-does-not-displace-the-old-one.md)
- [A rollback of the catalog undid the fence of a rewind](a-rollback-undoes-a-rewinds-fence.md)
- [A rollback that left a settled commit stuck gave two ranks different steps](undone-settling-gives-ranks-different-steps.md)
- [Open in part: displacing the last leader stalled a store that had no other](displacing-stalls-a-sound-store.md)
- [Open in part: `recover` ended just before a node started, and the store stopped again](recover-ends-just-before-a-node-starts.md)
- [Open: a woken leader overlooks a pin that its successor gave on a copy of the etcd](woken-leader-overlooks-its-successors-pin.md)
- [Two leaders both committed if one inherited an unfinished change of the witnesses](unfinished-change-lets-two-leaders-commit.md)
- [A successor overlooked the old leader's change of the witnesses, and both committed](successor-overlooks-a-change-of-witnesses.md)
- [Open in part: the change mark disturbed a store](the-change-mark-disturbs-a-store.md)
- [Open in part: two leaders committed after changes that the change mark missed](changes-that-the-mark-missed.md)
- [Open: `recover` and `status` wait in vain beside nodes with another term of the same number](two-terms-of-one-number-hold-up-verbs.md)

### A copy or a stranger was taken for the store

A copy has the same ids, names and addresses as its original, so none of those proves who belongs together. Evidence must come from something that an operator has to change to run the copy, such as which coordinator a node calls. A silent node is no evidence, and one that disagrees is, so `--force` may give up only the silent ones.

- [`recover --force` dropped a commit that it had not listed](forced-recovery-drops-a-commit-without-asking.md)
- [A rehearsal on a copy of a store deleted the real store's files](copy-relays-rm-to-the-real-store.md)
- [`recover` failed after a rollback to before most nodes were replaced](recover-fails-after-nodes-were-replaced.md)
- [Drained nodes outvoted the real ones in `recover --force`](drained-nodes-outvote-the-real-ones.md)
- [A copy on another machine deleted the real store's files](copy-on-another-machine-deletes-the-real-files.md)
- [`recover --force` chose another store because more of its disks answered](forced-recovery-chooses-another-store.md)
- [Two coordinators on two empty etcds divided a new store's nodes](two-empty-etcds-divide-the-nodes.md)
- [`recover --force` turned a new store into another one](a-new-store-is-recovered-from-a-stranger.md)
- [One node of another store stopped a new store until its leader changed](a-stranger-stops-a-new-store.md)
- [A job on a copied store waited for the original job's agents](a-copy-waited-for-the-original.md)
- [`recover --move-catalog` fails, and advises itself](move-catalog-advises-itself.md)

### A backup was put back

A backup brings dead saves to life and issues serials again, so whatever a process remembers may be false. A deletion must rest on [a fresh look](../deleting-in-folders-and-buckets.md). The guards themselves then stopped sound stores, since an old disk looks like one that lags. What no guard can cover is [a limit with a proof](../backups-and-guesses.md).

- [`recover` deleted a backup's steps without asking](recover-retires-a-backup.md)
- [A leader went on writing records in a store that had been put back](a-record-beyond-a-backup.md)
- [An agent deleted the commits of a store that had been put back](a-sweep-from-memory.md)
- [A current catalog deleted the steps on disks from a backup](current-catalog-deletes-a-backup.md)
- [A current catalog still deleted the steps of some backups](a-current-catalog-still-deletes-some-backups.md)
- [A backup that is put back after `rm --all` is deleted](a-backup-after-rm-is-deleted.md)
- [`recover` deleted a backup's steps without asking](recover-deletes-a-backups-removed-steps.md)
- [An empty disk was the witness against disks from a backup](an-empty-disk-witnessed-against-a-backup.md)
- [A running node deleted a backup that was copied into its folder](a-running-node-deleted-a-backup.md)
- [A current catalog deleted a backup's steps beside one current disk](a-backup-beside-one-current-disk.md)
- [Two old disks among four voters gave a false loss of the catalog](a-false-loss-among-four-voters.md)
- [The guard for backups stopped a store that had no step at stake](a-forgotten-change-stops-the-store.md)
- [A reader's pin blinded the guard for backups](a-pin-blinds-the-guard-for-backups.md)
- [A voter that was losing its seat could not vouch for old disks](a-leaving-voter-was-no-witness.md)
- [Old disks with the catalog's own steps stopped the store](old-disks-with-the-same-steps-stop-the-store.md)

### An etcd member misjudged its disk or its fellows

No mark on a disk proves that it is current, so [a member catches up before it votes](../etcd-members.md). That makes the members wait for each other, and one that fails in silence then blocks them all. A member must be able to say that it is damaged, must not blame its disk for another fault, and may delete only a directory that is provably its own.

- [One damaged etcd member kept the others from starting](damaged-etcd-member-blocks-the-rest.md)
- [An etcd member on an old disk voted before it had caught up](old-etcd-disk-votes.md)
- [`shardline etcd-member` deleted another etcd's data](etcd-member-wipes-another-etcd.md)
- [Three of five etcd members waited for ever](five-members-wait-for-an-abdication.md)
- [After etcd's disks had been full, its members never started again](full-disks-leave-etcd-members-out-for-good.md)
- [An etcd member with a damaged database took its own directory for another's](damaged-member-refuses-its-own-folder.md)
- [A member that died while it rejoined kept every later one from rejoining](dead-learner-locks-the-other-members-out.md)
- [An etcd member on a read-only disk kept the others from starting](member-on-a-read-only-disk-blocks-the-rest.md)
- [An etcd member whose /tmp was full kept the others from starting](member-with-a-full-root-disk-blocks-the-rest.md)
- [A bad sector killed an etcd member at every start](bad-sector-kills-a-member.md)
- [An etcd member gave up a sound log for a fault of its /tmp](bad-tmp-discards-the-freshest-log.md)
- [A restart of one etcd member, and the loss of another's disk just then, stopped the catalog](restart-and-one-lost-disk-wedge-etcd.md)
- [A damaged etcd member waits for an operator while another catches up](damaged-etcd-member-awaits-an-operator.md)

### A new leader or agent knew less than the last

A process can die between telling one host and telling the next. Whatever it alone knew is then gone, and its successor must not decide anew. Giving the leader more to remember cured one case at a time. What lasted was to have [hosts tell their past](../hosts-tell-their-past.md), to [ask them what they hold](../a-census-of-the-holders.md), and to [tell no outcome that is in doubt](../held-only-when-known.md).

- [A rewind happened after a rank had been told that it was refused](refused-rewind-happens-later.md)
- [A save that had returned died with its worker](returned-save-dies-in-the-outbox.md)
- [A rank could not join once the others had exited and the leader had changed](late-rank-cannot-join-after-a-new-leader.md)
- [A restart and `flush` missed a save that the leader had not heard of](unreported-save-is-missed.md)
- [A failure that only a dead agent knew kept the other ranks waiting](failure-dies-with-its-agent.md)
- [A snapshot that only some hosts knew to be whole was lost](half-told-snapshot-is-lost.md)
- [A restore of "held" passed over a snapshot that a lost host had heard to be held](held-restore-passes-over-a-held-snapshot.md)
- [A reader of "held" got the commit before a live job's snapshot](a-new-agent-could-not-seal.md)
- [Ranks waited for an outcome that only a lost host had heard](outcome-dies-with-a-host.md)
- [Ranks heard different outcomes of one snapshot](ranks-hear-different-outcomes.md)
- [A restore waited for a commit that nobody had asked for](a-restore-asked-only-for-the-first-snapshot-that-it-saw.md)
- [A restore's last round went back behind a held snapshot](a-last-round-goes-back-behind-its-snapshot.md)
- [A new agent deleted its predecessor's copy on the disk](a-new-agent-deletes-the-copy-on-the-disk.md)

### A request came late or twice, or a check was out of date

Any request can arrive after its caller has given up, or be carried out twice, and anything can happen between a check and the act that relies on it. So a verb has a ticket that expires and a number that the record remembers, and a check is made again within the write that depends on it.

- [Two exports into one folder both succeeded](two-exports-one-folder.md)
- [`rm --lost` reported an intact step as lost](rm-lost-races-with-retention.md)
- [A second `up` deleted the cluster.json of a running store](second-up-deletes-cluster-file.md)
- [A node closed a folder to other users, and then refused it](refused-node-closes-a-foreign-folder.md)
- [A status that arrived late brought a launch back to life](late-status-revives-a-launch.md)
- [A second `flush` missed a save](second-flush-misses-a-save.md)
- [A verb that was late in the network undid what had happened since](late-rewind-undoes-the-restart.md)
- [A `rewind` that had given up was carried out later](abandoned-rewind-happens-later.md)
- [`import --overwrite` replaced a step that was committed just after it began](import-replaces-a-step-that-exists.md)
- [A repeated `keep --undo` said that its step was absent](a-repeated-release-says-that-the-step-is-absent.md)
- [One `rewind` happened twice, or said that it was refused](one-rewind-happens-twice.md)
- [A repeated `keep --undo` undid a later `keep`](repeated-release-undoes-a-later-keep.md)
- [A slow `recover` said that it had recovered nothing](slow-recovery-reports-nothing.md)
- [An import replaced a step that was committed during its upload](import-replaces-a-rescued-step.md)
- [A server that stopped as a client connected logged a traceback](a-stopping-server-logs-a-traceback.md)
- [In a folder or a bucket, `rm --lost` takes a step that was just retired for lost](rm-lost-takes-a-retired-step-for-lost-in-a-folder.md)
- [A job overtook `flush` and `rewind`](a-job-overtakes-a-verb.md)

### A pin or a launch ended too soon, or never

A record must stay small, and yet must not forget a reader that lives. A worker that has hung up, one that has exited and one that a new leader has yet to hear all look alike unless they say which they are. Each fix that kept more made a leak, so the end of a launch is recorded, and hosts repeat it until it is.

- [The step that `describe` had chosen was retired before the restore](described-step-is-retired.md)
- [A change of leader made the store forget a live evaluator](failover-forgets-an-evaluator.md)
- [A rank that was 64 restores ahead took away the pins of the others](fast-rank-expires-the-pins.md)
- [A restore gave its silent ranks up before their minute](pin-expires-before-its-minute.md)
- [Readers got `PinExpiredError` after a plain change of leader](readers-fail-after-a-failover.md)
- [A reader that exited without `close` made the other ranks fail after a change of leader](reader-that-exits-without-close.md)
- [Each change of leader left closed launches in the run's record](closed-launches-pile-up.md)
- [A worker that connected to its agent again lost its pin, and its job's snapshot](reconnect-drops-the-pin.md)
- [A job that had yet to save was forgotten in an outage](cut-off-job-is-forgotten.md)
- [A reader that had once hung up stayed marked as ended, and was forgotten](reader-that-hung-up-once-is-forgotten.md)
- [One rank of a follower could not keep the step that it was at](one-rank-of-a-follower-cannot-keep.md)
- [`describe("held")` gave a late rank another step](late-rank-describes-another-step.md)
- [`rm --all` removed the run of a live job that uses DCP](rm-all-misses-a-dcp-job.md)
- [Space in a folder or a bucket is not given back](space-left-in-a-bucket.md)
- [A pin outlasted its reader if the leader died as that closed](a-pin-outlasts-its-reader-across-a-failover.md)
- [A job that had closed its Checkpointer still held up `rm --all`](closed-job-holds-up-rm.md)
- [`rm --all` removed a run while its held snapshot was being read](rm-all-under-a-reader-of-a-snapshot.md)
- [After `dcp.load`, a process could not remove its run](a-load-holds-up-its-own-removal.md)
- [Retention took the step under a reader that cannot write](retention-takes-a-reader-s-step.md)
- [While jobs began less than 6 s apart, no retired step was deleted](short-launches-never-freed-room.md)

## Snapshots

### Silence was taken for a loss

A timer that runs out proves nothing. The judge may itself have been deaf, and the peer may have been busy sending. Time counts only while the store serves, a host is asked before it is given up, and [one rule](../giving-a-snapshot-up.md) has replaced the separate timers. Both checkers had excused some of these losses, because the manual called them limits.

- [An outage cost a held snapshot](outage-loses-held-snapshot.md)
- [A restart did not wait for a save that all ranks had staged](restart-skips-a-staged-save.md)
- [In a dense restore, busy peers were taken for silent](busy-peers-are-taken-for-silent.md)
- [Hosts that were cut off cost the others a held snapshot](cut-off-hosts-cost-a-held-snapshot.md)
- [The leader misjudged whether the store was serving](serving-misjudged.md)
- [A held snapshot was freed for lacking hosts after they had returned](snapshot-freed-after-its-hosts-returned.md)
- [`recover --force` gave up nodes that were up](forced-recovery-outruns-the-first-polls.md)
- [A rescue began anew, and missed the hosts' grace](notice-spent-on-two-commits.md)
- [`rm` took a job or a reader that was paused for 15 s for dead](rm-took-a-pause-for-death.md)
- [Timers gave up held snapshots whose parts were all sound](timers-cost-a-held-snapshot.md)
- [A job's own restore of "held" gave the snapshot up after 10 s](a-rollback-gave-its-snapshot-up-too-soon.md)

### An agent took "I cannot tell" for "dead" or "absent"

[A part is now deleted only on proof.](../only-on-proof.md)

- [A folder that a group may write counts as empty](a-group-writable-folder-counts-as-empty.md)
- [A job on a copy of the bucket takes the held snapshot](a-job-on-a-copy-takes-the-snapshot.md)
- [An agent that cannot use the parts locks them](a-neighbour-locks-the-parts.md)
- [An agent whose key is refused drops the held snapshot](a-refused-agent-drops-the-snapshot.md)
- [A sweep may remove a part that another host is writing](a-sweep-removes-a-part-that-is-being-written.md)
- [A wrong date deletes another store's parts](a-wrong-date-deletes-another-stores-parts.md)
- [An agent deletes another release's held parts](another-release-deletes-the-parts.md)
- [Another store at the same path deletes a held snapshot](another-store-at-the-path-deletes-the-parts.md)
- [A host says that it has nothing while the parts lie on its disk](lingering-workers-hide-the-disks.md)
- [One bad inode hides the whole local disk](one-bad-inode-hides-the-local-disk.md)
- [A wrong date at an agent's start turned the local disks off](a-wrong-date-turns-the-disks-off.md)

### The minute was spent for nothing

Once silent holders got a minute, every leader that could not know that nothing was left spent it. Each fact that was recorded to shorten the wait had to be withdrawn in time, and one that was not cost a snapshot. A count that must be cleared cannot be safe, so [the record no longer has one](../held-only-when-known.md#the-record-counts-no-silence), and [a census](../a-census-of-the-holders.md) asks the hosts instead.

- [One lost host cost a restart a minute, for a snapshot that was committed](a-minute-for-a-committed-snapshot.md)
- [A job without mirrors cost its restart a minute](a-minute-for-a-job-without-mirrors.md)
- [A restore waited a minute for hosts that a restart had given up](a-second-minute-for-unheard-hosts.md)
- [One lost host cost a minute if the leader failed just after the job](survivors-left-too-soon.md)
- [An orderly preemption cost the restart a minute under the next leader](reclaimed-hosts-cost-a-minute.md)
- [A reader waited a second minute for hosts that a restart had just given up](given-up-hosts-are-awaited-again.md)
- [A job that had outlived its agents held no snapshots in an outage](a-drained-job-holds-nothing-in-an-outage.md)
- [A minute that never ended in a storm](a-minute-that-never-ends-in-a-storm.md)
- [A snapshot that was given up cost a minute under the next leader](a-given-up-snapshot-costs-a-minute.md)
- [With a node down, a commit could begin the wait for a lost host anew](a-commit-begins-the-wait-for-a-host-anew.md)
- [The minute for silent holders took 63 s](the-minute-took-three-seconds-more.md)
- [What the record knew of a job's hosts gave a newer snapshot up](an-old-record-gives-a-new-snapshot-up.md)
- [A stopping leader dropped its last decision, and a restart waited a second minute](a-stopping-leader-drops-its-last-decision.md)
- [An import waited a minute for hosts that can hold no snapshot](an-import-waits-a-minute-for-unmirrored-hosts.md)
- [A reader's wait keeps a restart's minute from reaching the next leader](a-reader-uses-up-a-restarts-minute.md)
- [A restart waits a minute for agents that have stopped in good order](a-restart-waits-a-minute-for-agents-that-stopped-in-order.md)
- [A refused start took the place of an old launch's hosts](a-refused-start-takes-the-place-of-an-old-launch.md)
- [A census forgets a host that has answered, and the restart waits a minute](a-census-forgets-a-host-that-has-answered.md)

### A copy was counted that was not there, or an arena was not free

The last snapshot is released on the strength of the next, so that one must really be whole, on two hosts, and able to commit. Only the leader knows why it keeps a snapshot, so a rank writes only to an arena that it has been given back. And there are three arenas at most: every further reason to keep one made the job skip.

- [A save took the arena of a snapshot that the leader counted on](save-overwrites-the-held-snapshot.md)
- [A host mirrored to itself, and the snapshot was "held"](agent-mirrors-to-itself.md)
- [A replaced agent left a held snapshot with one copy](restarted-agent-leaves-one-copy.md)
- [An agent's internal error lost two snapshots](internal-error-drops-both-snapshots.md)
- [A snapshot of a kept step was held, and pushed out the last one that could commit](snapshot-of-a-kept-step-pushes-out-the-last.md)
- [A commit that turned to another snapshot took two arenas](a-turning-commit-took-two-arenas.md)
- [A save overwrote a snapshot that the leader still kept](save-overwrites-a-kept-snapshot.md)
- [Arenas stayed outside a memory folder that had been made anew](arenas-outside-a-new-memory-folder.md)
- [A snapshot was called held though the memory folder had not taken it](held-without-its-memory-folder.md)
- [An agent stopped without committing the parts that it had found](sigterm-skips-found-parts.md)
- [A host that needs memory dropped its part of a staged snapshot](unsealed-part-is-dropped-for-memory.md)
- [Ranks that drift apart hold few snapshots](drifting-ranks-hold-few-snapshots.md)
- [A held snapshot died with a large or unnamed rack](held-snapshot-dies-with-its-rack.md)
- [A part that was left with one copy got no new mirror](single-copy-gets-no-new-mirror.md)
- [A slow reader of a held snapshot got an older step](slow-reader-loses-the-held-snapshot.md)
- [Arenas that nobody used stopped every save](idle-reader-stops-saves.md)
- [Snapshots that one rank had left out got all later ones skipped](left-out-snapshots-take-all-arenas.md)
- [Two commits took two arenas, and snapshots were skipped](closed-commit-keeps-its-arena.md)
- [One mirror hides another's failure](one-mirror-hides-another-s-failure.md)
- [At a notice, the hosts wrote different snapshots](hosts-write-different-snapshots-at-a-notice.md)
- [Two snapshots of unequal size spun the agent](two-snapshots-of-unequal-size-spin-the-agent.md)

### The store tried to know whether a restore had returned

A rollback discarded the launch's snapshots, unless the call raised. But a call can raise after its last message, or return after that was lost, so each fix only moved the window. A rule must rest on events in the store, and now [a restore only reads](../a-restore-only-reads.md).

- [A restore that raised discarded the held snapshot](failed-restore-discards-held-snapshot.md)
- [A discarded snapshot kept an agent from stopping](lost-host-keeps-a-discarded-snapshot.md)
- [A restore that raised, and a lost host, cost a held snapshot](raised-restore-and-lost-host-lose-a-snapshot.md)
- [A rollback returned on a rank after its snapshot was committed](rollback-returns-after-its-snapshot-committed.md)
- [A rewind before the first commit hung](rewind-before-the-first-commit-hangs.md)
- [A leave to return that no rank had used cost a held snapshot](unused-leave-to-return-costs-a-snapshot.md)
- [A snapshot was committed though a restore had returned, on a worker that had hung up](restore-returns-while-its-worker-has-hung-up.md)
- [A snapshot that a rollback had discarded was committed a minute after its worker hung up](hung-up-rollback-is-undone.md)
- [A rollback that a signal ends in its last millisecond raises, and still discards the snapshot](signal-at-the-end-of-a-rollback.md)
- [Two failed sends in a restore discarded the held snapshot](silent-hang-up-discards-a-held-snapshot.md)

### Parking

Hosts uploaded their parts of a stranded snapshot, and the leader kept its commit open. That was neither a save nor a checkpoint, so repair, drains, `rm` and every new leader each needed a special case. A new kind of stored thing costs as much as all that must know of it. [Parking was deleted](../no-parking.md), and parts go to the host's disk.

- [A stranded snapshot was freed without being saved](stranded-snapshot-is-freed-unsaved.md)
- [A drain let nodes go under the commit of a parked snapshot](drain-lets-go-under-a-parked-commit.md)
- [Parked parts did not give way to a run whose saves failed for lack of room](parked-parts-keep-a-new-run-from-saving.md)
- [A node that returned later than the hosts cost a parked snapshot](late-node-costs-a-parked-snapshot.md)
- [A node that was lost or drained cost a parked snapshot](parked-parts-are-not-rebuilt.md)
- [A stranded snapshot was parked only once its memory was needed](snapshot-is-parked-too-late.md)
- [A host that had gone still counted as asking to park](gone-host-still-asks-to-park.md)
- [`rm --all` left the parked parts of a run that had no commit](rm-leaves-parked-parts.md)

### Something harmless ended work that was not committed

A fence, a copy, an import, a `keep` and a plain restore each looked only at the record, which does not show what the hosts hold. [Only a rewind, a removal or a newer job's own step](../reads-end-no-work.md) may end such work. A verb that cannot ask the hosts is refused, since unlike a restart it need not go on.

- [A fence ended a held snapshot that nothing had replaced](fence-ends-the-held-snapshot.md)
- [A `copy` ends a dead job's later snapshot](copy-ends-a-stranded-snapshot.md)
- [`keep` from a machine that cannot reach the job costs a held snapshot](keep-from-afar-costs-a-snapshot.md)
- [An import ended a later held snapshot](import-ends-a-later-snapshot.md)
- [A copy into a folder ended a dead job's held snapshot](a-copy-into-a-folder-ended-a-held-snapshot.md)
- [A job that restores after every snapshot never commits](restores-stop-the-commits.md)
- [`rm --lost` ended a held snapshot](rm-lost-ends-a-held-snapshot.md)
- [A copy of a kept step barred a held snapshot](a-copied-keep-bars-a-held-snapshot.md)
- [An import ended a staged save, or a snapshot of its own step](import-ends-a-staged-save.md)
- [Frequent restores defeated SIGTERM and `flush`](restores-defeat-a-notice.md)

### Work that had been replaced committed late

Most of these came from [sparing an old job's snapshots behind a fence](../fences-end-no-snapshot.md). Two jobs then have work at once, and a new leader hears of them in any order. So their order must be in the record before any rank hears `held`, and a rule in the leader's memory will not do.

- [A rewind in an empty run spared the older job](rewind-in-an-empty-run-spares-the-old-job.md)
- [A fenced job's snapshot committed behind a newer held one](replaced-snapshot-commits-behind-the-fence.md)
- [A newcomer that held nothing still met the fenced job's snapshot](staged-newcomer-meets-the-old-snapshot.md)
- [A takeover from a running job never committed the step that it resumed from](a-takeover-commits-no-resume-point.md)
- [A dead job's snapshot commits behind its restart](snapshot-commits-behind-a-restart.md)
- [A rescue of an earlier snapshot committed after the restart held its own](an-earlier-rescue-commits-behind-a-held-snapshot.md)
- [A snapshot was called staged after a restart had passed it over](a-snapshot-is-promised-after-a-restart-has-passed-it-over.md)
- [The disks kept a snapshot that the job had gone back from](the-disks-keep-what-the-job-has-left.md)
- [A restore passed its own launch's staged save](a-restore-passed-its-own-staged-save.md)
- [A snapshot that the job had gone back from became the latest step](a-snapshot-that-the-job-had-left-became-the-latest.md)

### A rollback was inferred from counts

An evaluator makes the same calls as a rollback, so counting restores both mixed two tries and stopped sound jobs. Where two programs look alike, make them differ instead of guessing: a restore [waits until no save can still be joined](../ordering-tries.md), and a program can raise its `generation`.

- [A rollback through a second Checkpointer mixed two tries at a step](rollback-by-a-reader-mixes-two-tries.md)
- [After one rank alone had read through a reader of all ranks, no save committed](one-rank-reading-stops-all-saves.md)
- [One rank's read stopped all saves, beside an open reader that all ranks have used](one-rank-reading-after-a-rollback-stops-all-saves.md)
- [An evaluator on a thread of each rank failed the job's saves, and so stopped it](background-evaluator-kills-the-job.md)
- [Evaluators that read alone, on a thread of each rank, failed the job's saves](lone-evaluators-kill-the-job.md)
- [A save that had mixed two tries hid the next one that did](second-rollback-mixes-two-tries.md)
- [One extra read on a slow rank fails every later save](one-extra-read-fails-every-later-save.md)
- [A new leader took an evaluator's old restores for recent ones](new-leader-miscounts-tries.md)
- [A rollback from memory mixed two tries, though the calls showed it](rollback-from-memory-mixes-two-tries.md)
- [A follower of "held" went back after a failure, and missed a rollback](a-follower-of-held-guessed-at-rollbacks.md)

### A sound program was blamed

Two failures that are the program's fault stop the job, so a wrong verdict turns a passing fault of the store into the end of the training. A rank that the leader has not heard may only be slow or cut off. The leader may blame only a call that [the rank's own past](../hosts-tell-their-past.md) rules out.

- [A long outage stopped a sound job](long-outage-stops-the-job.md)
- [An agent that lacked descriptors for a few seconds stopped the job](short-agent-kills-the-job.md)
- [A new leader blamed a sound job for ranks that "went on to" a later step](new-leader-blames-ranks-that-went-on.md)
- [A new leader took a quick rank's rollback for unequal restores](new-leader-blames-a-rollback.md)
- [A rank that has made one restore more waits for its deadline](extra-restore-waits-for-the-deadline.md)
- [A rank that is slow to follow a rollback is blamed for it](a-slow-rank-is-blamed-for-a-rollback.md)

## Disks, buckets and links

### Upkeep counted a copy that it could not rely on

A fragment that is listed may be unsynced, rotten, a duplicate in the same domain, or about to be deleted. Before one copy goes, the other is read in full, and the margin is worked out with and without it. [One page](../deleting-on-servers.md) lists every deletion with the evidence that it needs.

- [A drain waited for ever without saying why](drain-waits-for-ever.md)
- [The deletion of a duplicate took a margin to 0](deleting-a-duplicate-lowers-the-margin.md)
- [A drained node deleted folders that the catalog never issued](drain-deletes-unissued-folders.md)
- [A drain ended with a fragment missing](drain-ends-with-a-fragment-missing.md)
- [A paused node wiped its files after its drain](paused-node-wipes-itself-after-a-drain.md)
- [`verify` overstated the margin after a node was renamed](verify-overstates-after-a-rename.md)
- [A record copy that could not be synced counted as a witness's](unsynced-record-copy-is-a-witness.md)
- [A drain gave up a margin that came from a duplicate](drain-gives-up-a-duplicates-margin.md)
- [A node's own folder could stay unsynced for good](folder-of-a-node-is-never-synced.md)
- [A drain let a node go while a save was streaming to it](drain-lets-go-under-a-save.md)
- [The drain of a large server never ended once its replacement had been added](replacing-the-largest-server-is-stuck.md)
- [A drain was accepted that left one live domain](drain-counts-dead-domains.md)
- [A durable fragment was deleted in favour of a copy that was not synced](duplicate-goes-for-an-unsynced-copy.md)
- [A drain dropped the only intact copy of a fragment](drain-drops-the-intact-duplicate.md)
- [Servers refused `rm --lost` for a step that had rotted](servers-do-not-give-up-a-rotten-step.md)
- [After one slow save, the next four could not lose two nodes](a-mended-node-costs-the-second-parity.md)

### A full or read-only disk stopped its own cure

Freeing room takes a record, a restore takes a pin, and a start writes files. Each of those needs a reserve, or a way to do without the write. Repair must leave room for saves, but a fixed rule for that kept it from mending anything.

- [Repair never mended kept steps on a replaced disk](kept-steps-never-repaired.md)
- [A node could not start on a read-only disk](no-start-on-read-only-disk.md)
- [Orphans kept full disks full](orphans-keep-disks-full.md)
- [`rm --all` on full disks blocked the run, and the next leader could not begin](rm-all-on-full-disks-stops-the-store.md)
- [A full disk under the SQLite catalog stopped restores and `rm`](up-on-a-full-disk-cannot-restore-or-rm.md)
- [`rm` hung behind a stuck commit, though it was what would make room](stuck-commit-blocks-rm.md)
- [Repair filled every disk while all nodes were up](repair-fills-disks-while-all-nodes-are-up.md)
- [A node on a slightly old disk never got its fragments back](old-disk-is-never-repaired.md)
- [`shardline up` could not start again on a full disk](up-cannot-start-on-a-full-disk.md)
- [`shardline up` stopped its store if its output went to the full disk](up-under-nohup-exits-on-a-full-disk.md)
- [A node with a full disk never got the record that would have made room](full-node-never-gets-a-later-batch.md)
- [Calls under a full quota fail only at their deadline](full-quota-fails-only-at-the-deadline.md)
- [On full disks with a writer that goes on, restores and `rm` stop](a-writer-uses-up-the-reserve.md)
- [Padding used up the reserve on disks that were filled once](padding-used-up-the-reserve.md)
- [A full archive kept a job from restarting](a-full-archive-stops-a-restart.md)
- [On a full folder, `flush` calls the hosts of a live job silent](flush-on-a-full-folder-calls-live-hosts-silent.md)
- [`rm` cannot free a full folder if the run has few records](rm-cannot-free-a-full-folder-with-few-records.md)
- [In a job's first 6 s, commits failed for want of room that retired steps held](spared-steps-failed-a-restarts-commits.md)

### An error was put in the wrong class

A passing shortage became lost data, one bad file became a dead node, and a throttling bucket became a host's fault. A status code or an exception's class rarely says whose fault it is, or whether it will last. A loss is reported only on the positive word of whoever has the bytes, and any other error is tried again or told as an outage.

- [A late fragment marked a healthy disk as failing](late-fragment-marks-the-disk-failing.md)
- [One bad inode took a whole node down](one-bad-inode-takes-the-node.md)
- [`verify` reported damage that was not there](verify-reports-moved-as-damaged.md)
- [A node's passing shortage was reported as lost data](intact-step-reported-as-lost.md)
- [A damaged greeting was taken for a wrong token](damaged-greeting-is-a-wrong-token.md)
- [A server's background task could end unnoticed](background-tasks-end-unnoticed.md)
- [`verify` called an intact step unrestorable during a rolling restart](verify-gives-up-restarted-nodes.md)
- [A restore reported a loss while the leader was silent](loss-reported-while-the-leader-is-silent.md)
- [A restore reported a loss for bits that were flipped on their way](loss-reported-for-bits-flipped-on-the-way.md)
- [A change of leader in a restore made hosts go around sound owners](owner-fails-its-readers-in-a-failover.md)
- [A gateway's 404 counted as a lost object, and one throttled request failed a save](a-gateways-404-was-a-loss.md)
- [Azure's `InvalidBlockList` failed a save](invalid-block-list-fails-a-save.md)
- [A bucket that throttled all uploads cost a held snapshot](throttled-uploads-cost-a-held-snapshot.md)
- [One host's lost mount blocked every restart](a-lost-mount-blocked-every-restart.md)
- [Repair avoided a new disk that had yet to take the term](repair-avoids-a-new-disk.md)
- [A refused creation kept resetting the read that followed it](a-refused-creation-resets-its-own-read.md)
- [One bad sector killed the agent, and then each successor](a-bad-sector-kills-each-agent.md)
- [A bucket that completes uploads slowly fails every save](a-slow-completion-fails-every-save.md)
- [One failed renewal of a key fails a commit](one-failed-renewal-fails-a-save.md)
- [A new disk's first rebuild waited five seconds](a-new-disk-s-first-rebuild-waited.md)

### No checksum covered the step between two checks

Making a fresh checksum blesses whatever has gone wrong since the last check, so the writer's checksum must travel with the bytes. A record is no proof of its bytes, and a checksum of a value does not cover its key. A restore also counts what it has filled, so that a lost message cannot pass for success.

- [A rebuild gave a flipped bit valid checksums](repair-seals-a-flipped-bit.md)
- [A lost plan made a restore return wrong bytes](agent-drops-a-plan.md)
- [`recover` could never mend a flipped bit in a key of the SQLite catalog](recover-never-mends-a-flipped-key.md)
- [An owner gave damaged strips a fresh checksum](strips-vouch-for-damaged-blocks.md)
- [`copy` succeeded for a step that the target could not restore](copy-vouches-for-a-damaged-step.md)
- [Rot in one of three etcd members stops the whole store](rot-in-one-etcd-member-stops-the-store.md)
- [Rot in a spilled part was committed as good bytes](rot-in-a-spill-is-committed.md)

### A mount went, or showed another store

An empty mount point looks like a new store or a deleted run, and a deleted store looks like an outage. A process remembers the identity of its store, and takes an absence for a fact only while that store is in sight. Only a timer could tell a deletion from an outage, so we keep the snapshot and wait.

- [A folder that is moved during a rescue blocks the restart](a-folder-moved-during-a-rescue.md)
- [A lost mount looked like an empty store, and a reader made one there](a-lost-mount-looked-empty.md)
- [A commit was acknowledged with its bytes in other storage](a-commit-in-a-stand-in.md)
- [A run that was deleted during an upload could not be made anew](a-late-upload-blocked-a-new-run.md)
- [A restarted agent bound its job to the wrong store](a-new-agent-adopted-a-stand-in.md)
- [Open: a job's calls fail while its run is being put back](a-run-that-is-absent-for-a-moment.md)
- [The agents of a store that was deleted and made anew never ended](agents-outlived-a-deleted-store.md)
- [An agent did not stop for parts of a deleted store](sigterm-waits-for-a-deleted-store.md)
- [A restarted agent made the archive anew in its bare mount point](an-archive-is-made-in-its-mount-point.md)
- [A lost mount freed the step that a branch starts from](a-lost-mount-frees-a-branchs-step.md)
- [A dead job's agents take ten minutes to stop once its store is deleted](sigterm-waits-for-a-dead-jobs-deleted-store.md)
- [A service agent that starts before the mount serves no job](a-service-agent-starts-before-the-mount.md)
- [A run's folder that is away for a moment ends the job](an-absent-folder-ends-the-job.md)
- [After a run's folder is deleted, `shardline run` of another run does not exit](a-deleted-run-holds-up-later-jobs.md)

### A reader could not reach the job's coordinator

In a folder or a bucket such a reader runs a coordinator of its own, which sees only commits and may be unable to write a pin. One passing fault left it so for good, and each added wait only moved the edge. It now looks for the leader again, [has its pins leased](../leases.md), and [raises if it cannot know what is held](../held-is-known-or-refused.md).

- [A reader stayed apart from a job that it could reach](a-reader-stays-apart-from-the-job.md)
- [A reader got an older step in silence while a dead job's hosts were paused](a-reader-passed-a-paused-job.md)
- [A reader with a short `timeout` could not restore a dead job's commit](a-roll-call-outlasted-the-reader.md)
- [A follower that could not write died with its agent](follower-dies-with-its-agent.md)
- [Retention deletes a step that is being read](retention-deletes-a-step-under-its-reader.md)
- [A brief refusal on one host splits a read-only launch](a-refusal-splits-a-read-only-launch.md)
- [One refused write left a reader on old steps for good](one-refusal-leaves-a-reader-behind.md)
- [A reader on full storage was forgotten after its agent's death](a-lone-reader-is-forgotten.md)
- [Beside a lost job, a reader waited at every restore](a-reader-waited-at-every-restore.md)
- [A reader of `"held"` gets the last commit in a passing fault](a-reader-goes-back-in-a-passing-fault.md)
- [A job stops saving when its machine's address changes](a-change-of-address-stops-the-job.md)
- [An address that is gone for a moment moves the agent to a private bridge for good](a-flap-moves-the-agent-for-good.md)

### The agent's rights were not the job's

An agent outlives its job and serves others, so its key, endpoint and access may all differ from its caller's. Rights are checked for the caller, and within the run and not at the store's top. A refusal must be told as one, and not as an empty run or a silent host.

- [One private run stopped `ls` and `status` for the whole store](one-private-run-hid-all.md)
- [A user who could write only one run could start no job in it](the-probe-left-the-run.md)
- [An archive whose token may only read was accepted](an-archive-accepts-a-read-only-token.md)
- [An archive was written to the agent's server, and not to the job's](an-archive-goes-to-the-agents-server.md)
- [`ls` said that a run was empty when the token did not open it](ls-calls-a-closed-run-empty.md)
- [A worker that could not write a run committed to it through a running agent](a-worker-borrows-its-agents-right-to-a-run.md)
- [A key that expires costs the held snapshot, though the restart has a good one](an-expired-key-costs-the-held-snapshot.md)
- [`flush` without write access blamed the job's hosts](flush-takes-a-refusal-for-silence.md)
- [An archive was written without the job's encryption and payer](archive-lacks-the-jobs-encryption.md)
- [A hung job lent its expired key over a good one](an-expired-key-is-lent-over-a-good-one.md)
- [A job's variables are ignored if an agent is still there](a-lingering-agent-ignores-the-jobs-variables.md)
- [One `status` as root locked a run's owner out](status-as-root-locks-the-owner-out.md)
- [After a kill, a reader waits ten seconds for its own agent](a-reader-waits-for-its-own-agent.md)
- [A replaced agent keeps the ports, and the restart holds no snapshot](a-replaced-agent-keeps-the-ports.md)

### A wait had no end, or no need

Keepalives, retries and new plans all passed for progress, and a dead job's open save held up whatever waited for it. Every wait needs a bound that only real progress extends, and must say what it waits for. Work that keeps failing must not go to the head of its queue again.

- [Lost segments starved all other repair](lost-segments-starve-repair.md)
- [Requests waited for ever at a hung disk](rebuild-queues-for-ever-at-a-hung-disk.md)
- [A restore that kept losing its agent never timed out](restore-never-times-out.md)
- [The scrub stopped once a disk's writes hung](scrub-stops-when-writes-hang.md)
- [An agent that was told to stop stayed, and skipped every snapshot](stopping-agent-never-stops.md)
- [`up` never served again after a drain](up-never-serves-after-a-drain.md)
- [A job that vanished during an upload blocked `rm --all` until its deadline](dead-job-blocks-rm-all.md)
- [Repair tried for ever to write where a bad inode was](bad-inode-is-rebuilt-for-ever.md)
- [A restore beside a live save waited for heartbeats](restore-waits-for-heartbeats.md)
- [A drain waited in silence for another node whose disk took no writes](drain-waits-for-ever-for-a-read-only-bystander.md)
- [A stranded snapshot made `rm --all` refuse for ever](stranded-snapshot-bars-rm-for-ever.md)
- [A drain waited ten minutes for a dead job's save](drain-waits-for-a-dead-job.md)
- [Each restore beside a stranded snapshot waited anew](reader-waits-beside-a-stranded-snapshot.md)
- [A leader that could not serve kept a healthy standby from leading](a-failing-leader-starves-the-standby.md)
- [`verify` of an unreadable step never ended beside a job that had vanished](verify-hangs-beside-a-dead-job.md)
- [`import` waited for ever behind a stuck commit](import-waits-for-ever.md)
- [An agent kept repeating its status for a launch that had been fenced](agent-repeats-for-a-fenced-writer.md)
- [A restore outlasted its timeout while the majority came and went](restore-outlasts-its-timeout.md)
- [A backlog of a run's changes starved its joins](a-backlog-starves-joins.md)
- [The first snapshot after `describe` could block for 3 s](snapshot-waits-after-describe.md)
- [A launch that had only joined held up readers and `flush`](an-idle-launch-holds-up-readers.md)
- [A restore keeps its only peer, however slow](restore-keeps-a-crawling-peer.md)
- [Transformers and Lightning stand still while the store is out](trainers-wait-in-an-outage.md)
- [`flush` committed nothing beside a launch whose hosts were lost](flush-commits-nothing-beside-a-lost-launch.md)
- [A restore stays slow after its link has healed](restore-stays-slow-on-a-healed-link.md)
- [`rm --all` could not give up a snapshot, though errors advised it](rm-all-cannot-give-up-a-stuck-snapshot.md)
- [A rescue stayed behind an upload that had never begun](a-rescue-stays-behind-a-stuck-upload.md)
- [A spill disk that hangs stops all snapshots](a-hung-spill-disk-silences-the-host.md)
- [An agent's first upload waits four minutes for a silent request](a-first-upload-waits-four-minutes.md)
- [Arenas were unlocked where the trainer waits](arenas-were-unlocked-where-the-trainer-waits.md)
- [One hung disk stopped a restart](one-hung-disk-stops-a-restart.md)
- [A job cannot start while its archive's mount hangs](a-hung-archive-stops-the-restart.md)
- [Four stalls on a mount that hangs](mounts-that-hang.md)

### Descriptors, threads or memory ran out

Any call can fail for lack of these, also in a loop that only tidies up, and work that was refused a thread may still run later. Neither checker [made such faults](../kinds-of-fault.md) at first. Memory was counted twice or not at all, which only [real limits](../buffers-and-free-memory.md) show.

- [Work that was refused a thread ran later](failed-job-runs-later.md)
- [An agent exited when it lacked a descriptor](agent-exits-without-a-descriptor.md)
- [A dead job's mirrors stopped its restart](dead-jobs-mirrors-stop-the-restart.md)
- [A new agent counted its workers' arenas twice](new-agent-counts-arenas-twice.md)
- [A snapshot never got an outcome in a process that could start no thread](snapshot-hangs-at-the-thread-limit.md)
- [A server exits when it can allocate no memory](node-exits-when-short-of-memory.md)
- [A restore with one free descriptor raised a bare OSError](restore-raises-a-bare-oserror.md)
- [`prepare` raised while the agent was freeing memory for it](prepare-gives-up-on-an-eviction.md)
- [Memory was counted as free that a kernel without overcommit would refuse](strict-overcommit-kills-a-worker.md)
- [Fetches in pairs doubled an agent's window](pairs-double-the-window.md)

### It worked only at the size of the tests

Scaled-down tests hide limits on a message or a record, and work on the event loop that grows with the runs, the names or the bytes. A refusal for size was often taken for an outage, and repeated for ever. Check a size where the thing is made, and try the real counts even if the bytes are made up.

- [A record that outgrew etcd's limit deposed every leader](full-record-stops-every-leader.md)
- [A restore by columns asked for blocks that were never stored](columns-cannot-be-restored.md)
- [The leader's answer overflowed when 5 TB went from pipeline stages to FSDP with TP](resharding-overflows-the-owners-answer.md)
- [Thousands of runs took all nodes down](many-runs-take-nodes-down.md)
- [A plain value of 1.9 GiB committed, and could not be restored](huge-value-cannot-be-restored.md)
- [Agents that freed memory were taken for lost](freeing-arenas-loses-held-snapshot.md)
- [A state with too many names waited out every deadline](too-many-names-stall.md)
- [`import` refused the folder of a job of 2,048 ranks](import-refuses-a-real-dcp-folder.md)
- [A long plain value held a save far beyond its `stall_limit`](plain-values-overrun-the-stall-limit.md)
- [A run could not be joined for 45 s after `recover`](joins-stall-after-recover.md)
- [Ten thousand run names choked the leader of 512 nodes](old-run-names-choke-the-leader.md)
- [Each caller cost the leader two reads of etcd](retries-starve-recover.md)
- [With very many run names, a change of the witnesses stalled the leader of 512 nodes](old-run-names-stall-a-change-of-witnesses.md)
- [Records of over 256 MiB in all stopped `recover` and a node's catching up](all-records-exceed-a-message.md)
- [A plain value of 2 GiB raised a bare error](a-value-of-2-gib-raised-a-bare-error.md)

## Retention and archives

### Retention did not know what the user wanted kept

`keep_last` knows no best step, and a rewind changes what "latest" and "kept" mean. A step that somebody has chosen stays until that same party releases it. Trainers [spare and release their own steps](../sparing-a-trainers-steps.md), so that a crash can only leave a step too many.

- [`keep` confirmed a step that a rewind had passed, and its bytes were then replaced](keep-after-a-rewind-keeps-nothing.md)
- [A clock that kept jumping wore the hourly and daily steps away](a-jumping-clock-wears-old-steps-away.md)
- [`rm --lost` went back too far, and a job then replaced a kept step](rm-lost-goes-back-too-far.md)
- [Committed snapshots retired torchtitan's saves](torchtitan-snapshots-oust-saves.md)
- [The store retired Transformers' best step](transformers-best-step-is-retired.md)
- [A slow follower's `keep` stopped a job that had gone back](a-followers-keep-stops-the-job.md)
- [After a rewind, a save replaced a kept step](a-save-replaces-a-kept-step.md)
- [Undoing one rewind revived the steps that an earlier one had abandoned](undone-rewind-revives-abandoned-steps.md)
- [Retention deleted Lightning's best checkpoint](lightning-best-checkpoint-is-retired.md)
- [A step that proved the best just after its save was retired](transformers-late-best-step-is-retired.md)
- [A restart with a lower limit retired steps before it had saved](transformers-resume-alone-retires-steps.md)
- [`rm --lost` passes over a step that was fetched back](rm-lost-passes-over-a-step-that-was-fetched-back.md)
- [Joining two lines undid a `keep`, and dropped branches](a-merge-undid-a-keep.md)
- [A second rewind destroyed a kept step](a-second-rewind-destroyed-a-kept-step.md)
- [The last sound step could go](the-last-sound-step-could-go.md)
- [`keep_every` kept next to nothing of a job that takes snapshots](keep-every-kept-nothing-of-snapshots.md)
- [`keep_every` stopped at 1,000 steps](keep-every-stopped-at-a-thousand-steps.md)
- [Two dates in turn wore the daily checkpoints away](two-dates-in-turn-wore-the-dailies-away.md)
- [`keep_every=1` committed every snapshot and kept it for good](keep-every-one-committed-every-snapshot.md)

### A number was taken for an identity

A step can be saved again, a serial is issued again by a new or restored store, and a remembered object can change under its holder. Whatever is cached or kept must be named by something that changes with its bytes, such as the try, the seal or a random id.

- [An agent served cached bytes of an earlier store](stale-partition-after-a-new-store.md)
- [Shards that had moved were saved at their old offsets](moved-shards-keep-their-old-offsets.md)
- [`close` took an abandoned try at a step for the last one](close-misses-a-lost-second-try.md)
- [`keep` after a skipped save kept the try before a rewind](keep-after-a-skipped-save.md)
- [`ckpt.keep` kept other bytes than the follower had read](keep-keeps-another-save.md)
- [A second commit of the same state makes an evaluator's `keep` raise](a-repeated-commit-refuses-a-keep.md)
- [`keep` took an earlier try at its step](keep-takes-an-earlier-try.md)
- [`keep` took another try of the same launch](keep-takes-another-try-of-its-launch.md)
- [`keep` refused the rank's own commit](keep-refuses-its-own-commit.md)
- [`close` returned although the archive lacked the last commit](close-misses-a-commit-after-a-put-back.md)
- [A rewind to a negative step had every daily checkpoint deleted](a-rewind-to-a-negative-step-deleted-the-dailies.md)
- [`rm --lost` could fall back to a kept step's twin](rm-lost-fell-back-to-a-twin.md)
- [`report` blamed a step that a rewind had left](the-report-blamed-an-abandoned-step.md)
- [A second kept step cannot make way in the archive](a-second-kept-step-cannot-make-way-in-the-archive.md)
- [A rewind left a mistaken job's step the daily one](a-rewind-left-a-mistaken-job-the-daily.md)

### An archive worked out descent and releases

To follow its store's retention, an archive had to tell a descendant from a fork, and a released step from a lost one. The record of that grew to seven fields, and each fix had an exception that either deleted the only copy or refused a sound job. Room is cheaper than a proof, so [an archive keeps whatever is in doubt](../archives-in-doubt.md).

- [One `copy` into an archive let an old job delete what was later committed there](copy-disarms-the-archive.md)
- [Copying the archive's latest step back did not let the job in](copying-back-does-not-reopen-the-archive.md)
- [A store that was put back deleted its archive's later steps](stale-store-wipes-its-archive.md)
- [An archive retired a trainer's best step](an-archive-retires-the-best-step.md)
- [The advised copy back cost the archive's work](a-copy-back-costs-the-archives-work.md)
- [A folder that was put back under a job shut its archive](a-store-put-back-under-a-job-shuts-the-archive.md)
- [An old step that was copied into an archive passed for its newest](an-old-copy-disarms-the-archive.md)
- [The upgrade kept an archive's steps as an operator's](the-upgrade-keeps-steps-that-bar-the-job.md)
- [An older archive refused a run that had been rewound](the-upgrade-refuses-a-rewound-run.md)
- [A rewind to a copy forgot what had led to it](a-rewind-to-a-copy-forgets-its-descent.md)
- [A kept step was not kept in another store](a-copy-loses-its-marks.md)
- [An old job with `overwrite` deleted its successor's commits in the archive](an-old-job-overwrites-the-archive.md)
- [The archive refused a job that committed soon after a rewind](the-archive-refuses-a-rewound-job.md)
- [After the upgrade, an archive refused a run that had been rewound and tidied](the-upgrade-refuses-a-tidied-run.md)
- [A second copy of a step left its `keep` behind](a-second-copy-leaves-the-keep-behind.md)
- [An archive deleted kept steps that nobody had released](absence-was-taken-for-a-release.md)
- [The upgrade refused a job whose archive had got its latest step from `copy`](the-upgrade-refuses-a-copied-archive.md)
- [A step that was fetched back made the archive refuse the job](a-fetched-step-shuts-the-archive.md)
- [A moved run could not release a kept step in its archive](a-moved-run-cannot-release-its-keep.md)
- [A rewind from a lost step cost the archive its only copy](a-rewind-from-a-lost-step-costs-the-archive-its-copy.md)
- [Clearing away a fetched copy deleted the archive's only one](clearing-a-fetched-copy-deletes-the-original.md)
- [A restart between `rewind` and `rm --lost` cost the archive its only copy](a-restart-before-rm-lost-costs-the-archive-its-copy.md)
- [`rm --lost` drops a `keep` that has yet to reach the archive](rm-lost-drops-a-keep-that-the-archive-lacks.md)
- [The only copy of a kept step is merely spared in the archive](late-keep-of-a-lost-step-only-spares.md)
- [A copy undoes the release of a lost step](a-copy-undoes-the-release-of-a-lost-step.md)
- [An archive guesses the mark of a lost step](an-archive-guesses-the-mark-of-a-lost-step.md)
- [An archive deleted daily checkpoints that the store kept](an-archive-deleted-dailies-that-the-store-kept.md)

### The archive was behind, and nobody was told

Copies run in the background, so `close` is the only moment at which a job can learn that one is missing. It must look at the archive itself, and not at what its agent remembers. Earlier steps must neither starve nor delay the latest.

- [A job succeeded though its last commit had not reached the archive](close-only-warns-of-the-archive.md)
- [An archive took no copy again once a job had been killed in it](an-archive-never-gets-past-a-killed-job.md)
- [A short outage of the archive failed `close`](a-short-outage-of-the-archive-fails-close.md)
- [A restart with nothing left to train left the archive behind](a-restart-leaves-the-archive-behind.md)
- [An archive lacks a best step that fell between two copies](an-archive-lacks-the-best-step.md)
- [A restart's first commit waited an hour for its copy](a-restarts-first-commit-waits-an-hour.md)
- [A busy archive never got to its earlier steps](a-busy-archive-starves-earlier-steps.md)
- [An earlier step's copy made `close` raise](an-earlier-step-delays-the-last-commit.md)
- [A job that saved nothing replaced an archive's kept step](an-idle-job-overwrites-a-kept-step.md)
- [One unreadable kept step kept the lower ones from the archive](an-unreadable-step-bars-lower-ones.md)
- [`close` missed a `keep` that came just before it](close-misses-a-late-keep.md)
- [Earlier steps filled an archive, and no later commit got in](earlier-steps-fill-the-archive.md)
- [`close` missed a `spare` that came just before it](close-misses-a-late-spare.md)
- [`close` trusts an archive that was put back](close-trusts-an-archive-that-was-put-back.md)
- [A kept step missed the archive in silence](a-kept-step-misses-the-archive-in-silence.md)
- [The command that "finishes the copy" left the kept steps out](the-advised-copy-left-kept-steps-out.md)

## The trainer's process

### Signals, forks and the end of the interpreter

A handler can call the Checkpointer between any two instructions of another call, a child inherits sockets and masks, and Python's own pools stop before the program does. Patching each place where a signal could land failed. It helped to do the delicate work off the main thread, and to note what is being filled for the whole process.

- [A signal handler's call spoilt the call that it had interrupted, or waited for it](handler-save-is-zeroed-by-prepare.md)
- [A fork while an agent started kept the next one from starting](fork-while-an-agent-starts.md)
- [An `async_save` that Python waited for at exit was lost](async-save-at-exit-is-lost.md)
- [A handler's `close` left the interrupted call hanging](handler-close-hangs-the-interrupted-call.md)
- [A signal handler committed a state that a second Checkpointer had half restored](handler-commits-a-half-done-rollback.md)
- [With `overlap`, a handler saved a state that a reader had half restored](overlap-hides-a-half-done-rollback.md)
- [An agent took over its worker's blocked signals, and could not start if standard input was closed](agent-inherits-the-workers-quirks.md)
- [A handler's `close` left the interrupted save without an outcome](handler-close-leaves-a-save-without-an-outcome.md)
- [A container's first process used up its sidecar's time](a-first-process-uses-up-its-sidecars-time.md)
- [Another handler of SIGTERM hid the notice](a-foreign-handler-hides-the-notice.md)
- [Under `deepspeed` and `mpirun`, no worker can wait for the commit](a-launcher-hides-the-notice.md)
- [An exit gave up on a commit that was under way](an-exit-gives-up-on-a-commit-under-way.md)
- [After a handled SIGTERM, every restore raised](restores-fail-after-a-handled-sigterm.md)
- [One job's notice counted for its neighbour too](one-jobs-notice-marks-its-neighbour.md)
- [Two more notices lose the held snapshot](two-more-notices-lose-the-held-snapshot.md)

### `close` misjudged how the program was ending

`close` must wait and raise for a job that ends well, and do neither for one that crashes, but Python does not say which is happening. A job must never exit with 0 while its last step is unsaved, and an outcome that is unknown must not be called a failure. [The rules](../handling-failures.md) follow from those two.

- [`close` in an `except` block was silent about a failed last save](close-in-except-is-silent.md)
- [A job exited with 0 though its last step was not saved](close-is-silent-about-a-skipped-snapshot.md)
- [`close` called a step failed, and it then committed](close-reports-failure-of-a-step-that-commits.md)
- [A failed `close` in the program's own exit function exited with 0](atexit-wrapper-exits-with-zero.md)
- [A rank that handled its crash with `close` and `sys.exit(1)` stayed for `save_deadline`](crashed-rank-waits-in-close.md)
- [`close` before an exit that asks for a requeue did not commit the last snapshot](close-before-a-requeue-drops-the-snapshot.md)
- [`close` does not wait for a snapshot that the job has restored](close-leaves-a-restored-snapshot.md)
- [`close` raised for a restored snapshot that the run had passed](close-fails-for-a-passed-step.md)
- [`close` forgot the snapshot that the job had resumed from](close-forgot-the-snapshot-that-it-had-resumed-from.md)

### The guard of an overlapped copy failed open

Versions and samples each missed some write, and wrapping torch's methods changed torch for the whole process. The copy now reads [only what cannot change unnoticed](../overlap-without-guesses.md). A page has only one watcher, so a watch must end on every path, also when an exception keeps its frames alive.

- [Freeing memory during an overlapped copy crashed the trainer](freed-storage-crashes-an-overlapped-save.md)
- [A module's `param_groups` broke every overlapped save](module-with-param-groups-cannot-overlap.md)
- [After an overlapped save, a subclass of Tensor no longer knew `resize_`](overlap-hides-resize-from-subclasses.md)
- [An overlapped save committed a later write through NumPy or `.data`](overlap-misses-a-write-through-numpy.md)
- [A kept error turned off the watch of pages for the next Checkpointer](kept-error-blinds-another-checkpointer.md)
- [A kept interrupt hid a write from another Checkpointer's overlapped save](a-kept-interrupt-holds-a-watch.md)
- [A second overlapped call hid a change from the first](second-watch-hides-a-change.md)
- [A save did not wait for every page-locked tensor](two-gaps-in-the-wait-for-page-locked-tensors.md)

### We searched or hooked the whole process

Looking through all objects for a model or an optimizer is slow, misses frozen ones, and disturbs other threads. It is a last resort, made at most once for a call. Where we could, we stored the answer with the checkpoint instead.

- [`gc.freeze()` hides modules from the searches of the process](frozen-objects-are-not-found.md)
- [A search of the process gave another thread a SystemError](search-crashes-another-thread.md)
- [The search for an optimizer's model stalled a save, and refused a sound restore](optimizer-search-misleads.md)
- [A save within a hook of all optimizers made the step raise](save-within-a-global-step-hook.md)
- [After `gc.freeze()`, the first step undid a restore of only the weights](frozen-engine-keeps-its-masters.md)
- [The searches for optimizers stalled a save until it failed](searches-for-optimizers-stall-a-save.md)
- [A search of the process could still give another thread a SystemError](a-search-still-let-other-threads-run.md)

## The state

### Copies were compared too little, or too literally

A sample or an exemption let ranks' differing values commit as a blend that no rank ever had. Comparing raw bytes refused equal values for their padding, their order or an address in a pickle. So copies are [compared in full](../comparing-in-one-pass.md), for snapshots too, and in a form that equal values share.

- [A snapshot was held though it could never commit](held-snapshot-can-never-commit.md)
- [Replicas that differed were saved as a blend](replicas-saved-as-a-blend.md)
- [A list that was empty on one rank was not compared](empty-list-differs-without-a-warning.md)
- [Equal copies were refused for the padding of their items](equal-copies-refused-for-padding.md)
- [Equal FP8 states on two ranks failed every save](equal-fp8-state-fails-every-save.md)
- [Under DDP in subgroups, one group's buffers replaced another's](ddp-subgroups-lose-their-buffers.md)
- [Equal FP8 states are refused for the addresses in their pickles](fp8-state-differs-by-addresses.md)
- [A name stayed exempt from comparison after it had stopped naming a buffer of DDP](a-name-stays-exempt-after-its-buffer-has-gone.md)
- [Large replicas that differed could commit](sampled-replicas-commit-a-difference.md)
- [One DDP group's buffer replaced another's, if it was extra state or a DTensor](ddp-groups-drop-odd-buffers.md)
- [Ranks with one key held different values, and one was dropped](one-key-drops-a-ranks-value.md)
- [Equal values under one key failed the save](equal-values-pass-for-different.md)
- [Equal FP8 states failed a save when their pickles differed in length](equal-fp8-states-differ-in-length.md)

### The state's form was rebuilt from dotted names

A name does not say whether its key was `3` or `"3"`, nor what container held it, and a fresh object lacks what a used one has. Every repair was a guess, and most of them caused the next bug. A save now [stores the tree](../the-stored-tree.md), and `torch.save` is the oracle of the tests.

- [Only rank 0 warned of saved entries that a restore passed over](later-ranks-lose-entries-in-silence.md)
- [PyTorch state that grows or has an order did not come back](committed-torch-states-cannot-resume.md)
- [A defaultdict of arrays came back empty](defaultdict-of-tensors-is-lost.md)
- [An empty list passed over a saved array in silence](empty-list-skips-a-tensor.md)
- [JAX tuples and defaultdicts came back short](jax-containers-come-back-short.md)
- [Under JAX a list of Keyed went by position](jax-list-of-keyed-goes-by-position.md)
- [Another rank's key counted as unexpected if it had a dot](keyed-key-with-a-dot.md)
- [Three states committed and could not be restored](random-states.md)
- [Extra state ignored the options of a restore](extra-state-ignores-restore-options.md)
- [A program's own entry whose key ended in `_extra_state` was not restored](own-entry-named-extra-state-is-not-restored.md)
- [JAX gave an unsaved key the value of another](jax-takes-a-key-for-a-position.md)
- [An older checkpoint's lone array of extra state comes back as a tensor](older-lone-array-comes-back-as-a-tensor.md)
- [A module's own dict of extra state was half filled](own-dict-of-extra-state-is-half-filled.md)
- [Three more PyTorch programs committed and then failed](committed-torch-states-cannot-resume-2.md)
- [A NumPy array in an optimizer's group came back as a tensor](group-s-array-comes-back-as-a-tensor.md)
- [`describe` listed a key that nobody had saved](describe-lists-a-key-that-nobody-saved.md)
- [A module that refilled its own list of extra state lost it](own-extra-state-comes-back-empty.md)
- [`missing="skip"` refused a module or a dict where None had been saved](saved-none-defeats-missing-skip.md)
- [Under JAX, a tuple of two Keyed values with one key is refused](jax-pair-of-keyed-cannot-be-saved.md)
- [Extra state that only one rank kept came back as None](extra-state-of-rank-0-comes-back-as-none.md)
- [Four states that 9c4015d treated otherwise](four-leads-on-nested-states.md)
- [Extra state of only empty dicts was lost if the ranks had built it in different orders](empty-forms-of-ranks-are-lost.md)
- [`describe` listed entries that the program had not saved](describe-lists-bookkeeping.md)
- [A load without a template gave other keys](dcp-load-without-a-template-has-other-keys.md)
- [`planner_data` split names at every dot](planner-data-splits-at-every-dot.md)
- [A branch's restart applied its `rename` again](a-branch-renamed-twice.md)
- [JAX drops some gained entries](jax-drops-some-gained-entries.md)
- [A branch forgot its pairs of names](a-branch-forgot-its-pairs-of-names.md)
- [A branch could read its own average only once](a-branch-could-read-its-own-average-only-once.md)

### A value's owner was guessed from a rank's tensors

A meter may belong to a stage's layers or to a rank's data, and both look the same. Each better guess at a rank's role had an exception that gave a wrong value in silence. A value that differs now [goes to its own rank or parameter group, or is refused](../values-that-differ.md).

- [After a job grew, each rank got the others' extra state](resharded-extra-state-goes-stale.md)
- [A rank lost its own key of divided extra state, or got the others'](divided-extra-state-by-more-roads.md)
- [One more `fill` on one rank stalled a restore for a minute](one-more-fill-stalls-a-restore.md)
- [Ranks that had divided extra state got all its keys if a further rank was silent](divided-extra-state-waits-for-a-silent-rank.md)
- [`dcp.load` gave all ranks one loader's position](dcp-load-gives-all-ranks-one-position.md)
- [A subclass of torchtitan's loader began again on other degrees](torchtitan-loader-subclass-restarts.md)
- [On another layout, every rank got one rank's plain values](one-ranks-values-for-all.md)
- [A restore on the layout that saved it was refused](the-same-layout-is-refused.md)
- [A rank's tensors do not always tell its stage](tensors-do-not-tell-the-stage.md)
- [A stage that reads another's module is refused its own plain values](a-module-of-another-stage-causes-a-refusal.md)
- [An object is refused if one rank saved a dict where another saved `None`](a-dict-on-one-rank-and-none-on-another.md)
- [A base rate that the program had lowered was reset](a-lowered-base-rate-is-reset.md)
- [An object is restored only in part on a rank that saved `None` in its place](an-object-where-a-rank-saved-none.md)
- [A copy of a layer hides that stages have changed ranks](a-copy-of-a-layer-hides-that-stages-have-moved.md)
- [A moved stage keeps the rank's schedule for a layer that both stages train](a-moved-stage-keeps-the-rank-s-schedule-for-a-shared-layer.md)
- [A replica gets another replica's schedule](a-replica-gets-another-replica-s-schedule.md)
- [A scheduler loses the keys that only its stage saved](a-scheduler-loses-keys-that-only-its-stage-saved.md)
- [Another mesh of the same size got the old ranks' values](another-mesh-got-the-old-ranks-values.md)
- [A load hook's look was refused for an option that differed by rank](a-look-was-refused-for-an-option-that-differed.md)
- [ZeRO-3 refused a rank that had no part of some weight](zero-3-refused-a-rank-without-a-part.md)
- [One tensor in another form cost a rank its place](one-whole-tensor-cost-a-rank-its-place.md)

### Optimizers and schedulers go by position

PyTorch numbers parameters and groups, and a scheduler keeps lists by those numbers, so a changed order or split pairs the wrong things without an error. We [store them by name](../optimizers-by-name.md), fit the lists that we know to the groups, and refuse the rest. A wrapper around an optimizer must get the same treatment as the optimizer.

- [A rollback kept a count of steps that the optimizer's group had gained](rollback-keeps-a-groups-step-count.md)
- [An optimizer that was saved without its model gave parameters each other's state](optimizer-without-its-model-gets-another-order.md)
- [A rollback to before the first step dropped a group's options](rollback-drops-a-groups-options.md)
- [A rollback kept an option that the optimizer's first step had added](rollback-keeps-what-the-first-step-added.md)
- [`cast` and `resize` did not reach an optimizer that was saved by position](cast-skips-an-optimizer-by-position.md)
- [An optimizer in a PerRank got its float32 state back in bfloat16](per-rank-optimizer-is-rounded.md)
- [A saved parameter group was dropped in silence](saved-group-is-dropped-in-silence.md)
- [Parameters whose entries were copies got each other's moments](hooked-parameters-swap-their-moments.md)
- [A rollback drops an option that an optimizer adds only once](rollback-drops-an-option-that-a-flag-guards.md)
- [A scheduler did not fit another split of the layers](scheduler-does-not-fit-a-new-split.md)
- [A pruned model could not resume](lightning-pruned-model-cannot-resume.md)
- [A low-bit optimizer could not resume under Accelerate](wrapped-low-bit-optimizer-cannot-resume.md)
- [A scheduler was refused on another number of stages](resplit-scheduler-is-refused.md)
- [A scheduler's own list is not fitted to fewer groups](a-scheduler-s-own-list-is-not-fitted.md)
- [A list that a scheduler makes at its first step gives groups the wrong rates](a-list-that-a-scheduler-makes-late-is-not-fitted.md)
- [A scheduler's list of functions bars a restore with other groups](a-scheduler-s-functions-bar-a-restore.md)
- [A scheduler does not follow the groups of a `ZeroRedundancyOptimizer`](a-scheduler-does-not-follow-the-groups-of-a-zero-redundancy-optimizer.md)
- [A scheduler's own list was cut to the number of parameter groups](a-scheduler-s-list-was-cut-to-the-groups.md)
- [A frozen average cost the weights their moments](a-frozen-average-cost-the-weights-their-moments.md)
- [Moments in a dict do not follow a `rename`](moments-in-a-dict-do-not-follow-a-rename.md)

### Two names shared one memory

A restore in place writes through every alias, so entries that were saved apart can overwrite each other, or a constant of the program's. The restore looks for all overlaps among its targets, and refuses those that were saved with different values. What was one object before must be one afterwards.

- [Groups stopped sharing a learning rate](groups-stop-sharing-a-tensor-rate.md)
- [A JAX restore wrote into `like`](jax-restore-changes-like.md)
- [A save changed the model through a hook](state-dict-hook-changes-the-model.md)
- [A tensor within a plain value overwrote another entry](tensors-in-a-tuple-overwrite-each-other.md)
- [Targets that shared memory got each other's values](views-under-two-names.md)
- [A restore wrote a module's extra state over another saved entry](extra-state-overwrites-a-shared-dict.md)
- [Two parameters that shared memory were saved with only one's moments](parameters-that-share-memory-lose-their-moments.md)
- [A restore overwrote a constant that a fresh object referred to](restore-overwrites-a-constant.md)

### A shard's place was guessed

PyTorch has several meanings for one placement, and a tensor that the restore makes has none at all. A wrong choice permutes rows in silence. A rank [lists every place that fits the evidence](../places-of-shards.md), and refuses unless one is left.

- [FSDP over uneven tensor parallelism could not save or restore](fsdp-over-uneven-tensor-parallel.md)
- [`dcp.load` gave FSDP over uneven tensor parallelism the wrong rows](dcp-load-gives-uneven-fsdp-wrong-rows.md)
- [A plain tensor came back as a DTensor](plain-tensor-comes-back-sharded.md)
- [Made tensors came back on another parameter's mesh](moments-on-the-wrong-mesh.md)
- [An optimizer that is restored alone keeps its old sharding](a-lone-optimizer-keeps-its-old-sharding.md)
- [Two kinds of JAX leaves could not be restored](two-jax-leaves-could-not-be-restored.md)

### A conversion changed a value

NumPy, JAX and ml_dtypes call some casts safe that wrap, round or give NaN, and a type has more to it than its dtype. Test a conversion on the values themselves, for every pair of types.

- [A cast to float8 gave NaN](cast-to-float8-gives-nan.md)
- [A JAX restore cut a number to 32 bits](jax-wraps-a-numpy-counter.md)
- [Five rare values did not come back](odd-values.md)
- [`cast=True` changed values for ten pairs of dtypes](cast-changes-small-integers.md)
- [A strong JAX array came back weakly typed](jax-strong-array-comes-back-weak.md)
- [A restore undid an optimizer's own loading code](an-optimizer-s-own-loading-was-undone.md)
- [A typed JAX key came back as another generator's](a-jax-key-changed-its-generator.md)
- [Moments that a Lightning hook had compressed could not resume](a-hook-s-compressed-moments-could-not-resume.md)
- [A float32 master that was exact in bfloat16 came back as that](an-exact-float32-master-came-back-as-bfloat16.md)

## Adapters and files

### DCP calls its backend in its own way

DCP plans before it reads, caches plans on each rank, runs saves on other threads, and takes arrays for opaque values. It tells a backend little of this. The backend has to pin one step for the plan and the read, and each of our two ways of saving must be tested against the other's restore.

- [`dcp.load` planned by one step and read another](dcp-load-plans-by-an-older-step.md)
- [`dcp.load` gave up after 30 s of an outage](dcp-load-ignores-timeout.md)
- [`async_save` broadcast on the trainer's process group](async-save-broadcasts-on-the-trainers-group.md)
- [DCP's cached plans split the ranks between two launches](cached-plan-splits-the-launch.md)
- [`dcp.load` raised for a NumPy array that the Checkpointer saved](dcp-load-refuses-a-checkpointers-array.md)
- [A warm-up schedule that DCP saved could not be restored](imported-warmup-scheduler-cannot-resume.md)
- [`StorageWriter` committed what `dcp.load` could not read](storage-writer-commits-what-cannot-be-loaded.md)
- [After a refused `dcp.save`, later saves lacked the state's new entries](refused-save-leaves-a-stale-plan.md)
- [A `dcp.load` that raised counted as a restore](failed-dcp-load-counts-as-a-restore.md)
- [A read within a `state_dict` made `dcp.load` loop for ever](nested-read-loops-dcp-load-for-ever.md)
- [`dcp.load` passed over a list of NumPy arrays that the Checkpointer had saved](dcp-load-skips-a-list-of-arrays.md)
- [A NumPy array that `StorageWriter` saved escaped the restore's checks and options](writer-arrays-escape-restore-checks.md)
- [One array of strings stopped every `dcp.load` of its checkpoint](string-array-blocks-every-dcp-load.md)
- [A late `async_save` undid a newer step](a-late-async-save-undoes-a-newer-step.md)
- [A planner's transform of plain values was passed over](dcp-planners-transform-is-passed-over.md)
- [The paths in the metadata of a `StorageReader` are no dict](planner-data-is-no-dict.md)

### An adapter went around the trainer's own code

Our tests had followed our own recipes, while ordinary programs use hooks, callbacks and options that depend on the order in which a trainer saves and loads. An adapter now [calls what the trainer's own checkpoint calls](../trainers-own-code.md), and is tested beside the trainer's files.

- [torchtitan's final weights were never written after a kill](torchtitan-never-writes-final-weights.md)
- [A restart of a finished torchtitan job wrote over its whole final weights](torchtitan-restart-rewrites-whole-weights.md)
- [Under Lightning a new process could not `test` or `validate` a saved run](lightning-cannot-validate-a-saved-run.md)
- [torchtitan's count of tokens was wrong after a resize](torchtitan-miscounts-tokens-after-a-resize.md)
- [A batch norm failed every save under ZeRO](deepspeed-batch-norm-fails-every-save.md)
- [All of Megatron's parameters shared one step counter after a load](megatron-shares-one-step-counter.md)
- [The Trainer could not go on from an older step](transformers-cannot-go-back.md)
- [A finished run trained one more step at each restart](transformers-finished-run-trains-on.md)
- [A refused job removed the folder of the best step](transformers-refused-job-removes-the-best.md)
- [A resumed Trainer never evaluated an epoch](transformers-snapshot-before-an-epochs-end.md)
- [A read-only branch of torchtitan ran on random weights](torchtitan-branch-runs-on-random-weights.md)
- [A new phase of torchtitan died at its first save](torchtitan-new-phase-dies-at-its-first-save.md)
- [torchtitan resumed from a snapshot with NaN weights](torchtitan-resumes-from-a-nan-snapshot.md)
- [Lightning's best could not be tested after thawing](lightning-best-cannot-be-tested-after-thawing.md)
- [Lightning's final save failed with batch norm](lightning-final-save-fails-with-batch-norm.md)
- [Lightning's `fit` started before the weights were loaded](lightning-fit-starts-before-the-weights-are-loaded.md)
- [Lightning's hooks got no weights](lightning-hooks-get-no-weights.md)
- [Lightning's `test` ignored saved layers](lightning-test-ignores-saved-layers.md)
- [A Lightning run whose hooks renamed the weights could not resume](lightning-renaming-hooks-cannot-resume.md)
- [A sharded Lightning model could not resume if a hook had changed the keys](lightning-sharded-model-cannot-load-renamed-copies.md)
- [A sharded Lightning model resumed with weights that a hook had converted](lightning-sharded-weights-stay-converted.md)
- [A sharded model with a filtered `state_dict` could not resume](lightning-filtered-state-dict-cannot-resume.md)
- [A metric with a list failed every save](lightning-list-metric-fails-every-save.md)
- [A model with layers of bitsandbytes could not resume](qlora-cannot-resume.md)
- [`auto_find_batch_size` went back to a step that was gone](transformers-second-try-loses-its-step.md)
- [A folder of torchtitan's within the store's was taken for a run](torchtitan-folder-in-the-store.md)
- [Stage 3 cannot restore a buffer that requires a gradient](stage-3-cannot-restore-a-buffer-with-a-gradient.md)
- [torchtitan mixes a seed checkpoint with a diverged snapshot](a-seed-is-mixed-with-a-diverged-snapshot.md)
- [A Transformers snapshot lacked the operations since the last log](a-transformers-snapshot-lacked-recent-operations.md)
- [Lightning's hooks saw no optimizer states](lightning-s-hooks-saw-no-optimizer-states.md)
- [A Transformers branch could not name its parent's best step](a-transformers-branch-could-not-name-its-parent-s-step.md)
- [A DeepSpeed engine could not skip an optimizer that was not saved](an-engine-could-not-skip-its-optimizer.md)
- [A Transformers branch ended on its last weights, and called its parent's step the best](a-transformers-branch-ends-without-its-best.md)
- [A Lightning hook that changed nothing failed each save](a-hook-that-changed-nothing-failed-each-save.md)
- [Lightning's own helpers broke the state that a hook sees](lightning-s-own-helpers-broke-a-shown-state.md)
- [A file that a hook made of the optimizers' states could not be loaded](a-hook-s-own-file-could-not-be-loaded.md)
- [A hook that cleared an optimizer's state failed the save](a-cleared-state-failed-the-save.md)

### Master weights were left behind

With mixed precision the optimizer has the real weights, and its first step writes them over whatever was restored. So a restore of the weights alone must reach the masters, and must leave alone those that it has restored itself. Only a test that trains on after the restore shows either fault.

- [A Megatron run in bf16 could not resume in fp32](megatron-cannot-resume-bf16-in-fp32.md)
- [A restore left ZeRO's secondary partitions stale](deepspeed-secondary-partitions-stay-stale.md)
- [The first step undid a restore of only the weights](first-step-undoes-restored-weights.md)
- [A second name for an engine's module rounded its restored masters](deepspeed-second-name-rounds-the-masters.md)
- [A restore rounded the masters that it had just restored](restored-masters-are-rounded.md)
- [Under `round_robin_gradients`, the first step scrambled restored weights](round-robin-scrambles-restored-weights.md)
- [ZeRO's stage 3 refused a restore of only the weights](stage-3-refuses-only-the-weights.md)
- [Without ZeRO, a restore of some weights rounded the masters of the others](partial-restore-rounds-other-masters.md)
- [ZeRO's stage 3 dropped restored weights that had no optimizer](stage-3-drops-restored-weights.md)
- [A Megatron load raises where `None` was saved and the state has a dict](megatron-load-trips-over-a-saved-none.md)
- [Masters and moments did not follow a renamed weight](masters-and-moments-stayed-behind-a-renamed-weight.md)
- [DeepSpeed could not swap a weight with its frozen average](deepspeed-could-not-swap-a-weight-with-its-average.md)

### Lightning names a checkpoint by its path

Lightning lists folders to find "last" and a free name, and can save many states at one `global_step`. A table of paths that stood in for the files kept giving the wrong weights. Now [each save has its own number](../numbering-lightning-s-saves.md), [each path has a pointer](../keeping-lightning-s-contract.md), and a program's own saves are ordinary files.

- [Lightning's weights-only checkpoint replaced the full one](lightning-weights-only-replaces-the-step.md)
- [Lightning's `test` after `fit` loaded the step before the best](lightning-tests-the-step-before.md)
- [After a restart, Lightning's "best" was the latest step](lightning-best-after-a-restart-is-the-latest.md)
- [The Lightning example tested the latest step in place of the best weights](lightning-best-weights-are-the-latest.md)
- [The Lightning example loaded an older step than was last saved under the path](lightning-loads-an-older-step.md)
- [The Lightning example mistook what a path stands for and failed in a read-only folder](lightning-older-table-of-paths-wins.md)
- [The Lightning example loaded an older step for another spelling of a path](lightning-two-spellings-of-a-path.md)
- [A second Lightning save replaced the step that another path named](lightning-second-save-replaces-the-step.md)
- [Every Lightning save warned if the hosts had different links](lightning-warns-of-other-hosts-links.md)
- [A link made over a saved path gave its step to the link's target](lightning-link-renames-a-step.md)
- [With the Lightning example, the latest step could stay behind](lightning-latest-stays-behind.md)
- [Lightning's best path had worse weights](lightning-best-path-has-worse-weights.md)
- [Lightning's "last" loaded nothing](lightning-last-loads-nothing.md)
- [A Lightning path kept older weights](lightning-path-keeps-older-weights.md)
- [A restart passed over Lightning's save on an exception](lightning-save-on-exception-is-passed-over.md)
- [A second start from a Lightning file wiped the run](lightning-start-from-a-file-wipes-the-run.md)
- [Lightning's Tuner blocked the run](lightning-tuner-blocks-the-run.md)
- [A Lightning `fit` after a test of the best checkpoint was refused](lightning-fit-after-testing-the-best-is-refused.md)
- [Lightning's "last" named a save that was lost](lightning-last-names-a-lost-save.md)
- [Lightning's "last" loaded nothing without its folder](lightning-last-without-its-folder.md)
- [Lightning began anew though the program had saved](lightning-begins-anew-over-own-saves.md)
- [A pointer that was put back gave a newer step](lightning-pointer-put-back-gives-a-newer-step.md)
- [A stale pointer stops a resume from its path](lightning-stale-pointer-stops-the-resume.md)
- [The step that stands for a program's own saves blocked later ones](lightning-placeholder-blocks-saves.md)
- [Retention deleted the step of a pointer that was put back](lightning-put-back-step-is-retired.md)
- [Lightning's "last" undid a rewind](lightnings-last-undid-a-rewind.md)
- [A sharded Lightning job could not go on from a held snapshot](a-sharded-lightning-job-could-not-go-on-from-held.md)

### A resume lost its place in the data

A loader's state says neither whether it counts the last batch nor whether its pass has ended, and trainers fetch ahead. No rule is exact for all loaders, and [guesses broke programs that had worked](../guessing-a-stream-s-place.md). The family ended with a contract: [a job resumes exactly wherever it does with the trainer's own files](../lightning-beside-its-files.md).

- [A Lightning resume dropped an epoch](lightning-resume-drops-an-epoch.md)
- [A Lightning resume forgot the accumulation](lightning-resume-forgets-the-accumulation.md)
- [A Lightning resume skipped the turn of an epoch](lightning-resume-skips-the-turn-of-an-epoch.md)
- [A stateful loader resumed in another epoch's order](lightning-stateful-loader-resumes-in-another-order.md)
- [A loader goes on at another place on another world size](resized-loader-repeats-rows.md)
- [A resume trained nothing in the next epoch](lightning-resume-skips-a-whole-epoch.md)
- [A second resume repeated an epoch's batches](lightning-second-resume-repeats-batches.md)
- [Batches were skipped in another order](lightning-skips-batches-in-another-order.md)
- [Each resume of a stream lost a batch](lightning-stream-loses-a-batch.md)
- [A loader's own state undid the new epoch](lightning-state-undoes-the-new-epoch.md)
- [A loader was asked for its state before its first batch](lightning-state-asked-before-the-first-batch.md)
- [A loader that counts after it yields repeated a batch](lightning-own-loader-repeats-a-batch.md)
- [A stream begins the next epoch at the wrong place](lightning-stream-after-an-epoch.md)
- [A Hugging Face stream had short epochs after a resume](lightning-hugging-face-epochs-are-short.md)
- [A resume with `max_steps` counted an epoch twice](lightning-max-steps-costs-an-epoch.md)
- [A prepared loader raised Accelerate's own `AttributeError`](a-prepared-loader-raises-an-attribute-error.md)
- [A stream that counts after it yields repeated its last fetch](lightning-stream-repeats-its-last-fetch.md)
- [The state of a stream with a length undid the new epoch](lightning-sized-stream-undoes-the-new-epoch.md)
- [A loader with torch's `BatchSampler` was refused on another world size](a-loader-with-a-batch-sampler-is-refused.md)
- [A resume from the end of a `fit` lost an epoch](lightning-longer-fit-loses-an-epoch.md)
- [A cycled stream repeated only its tail](lightning-cycled-stream-repeats-its-tail.md)
- [A stream with a length lost the next epoch's first batch](lightning-sized-stream-loses-a-batch.md)
- [A resume from the validation at an epoch's last batch repeated that epoch's rows](lightning-validation-save-repeats-an-epoch.md)
- [A loader gets no state if the model has estimated its steps](lightning-estimate-drops-a-loaders-state.md)
- [A loader with a length and random batches repeats one under Lightning](a-sized-loader-with-random-batches-repeats-one.md)
- [An older step does not say how many replicas shared a loader's rows](an-older-step-does-not-say-how-rows-were-shared.md)
- [Accelerate's dispatching loader skips rows of a stream at a resume](accelerate-s-dispatcher-skips-rows-of-a-stream.md)
- [After an outage, Lightning skipped the rest of an epoch](lightning-skipped-an-epoch-s-rest-after-an-outage.md)
- [Lightning repeated or skipped rows under another accumulation](lightning-repeated-rows-under-another-accumulation.md)

### An import or an export assumed too much of a folder

Real folders have two models, missing parts, links, flags beside the bytes and files that are no weights. [Every file is read, kept or named](../what-an-import-keeps.md), and a folder that is ambiguous or incomplete is refused. An export is tested by importing it again.

- [`--exclude` could not leave out a tensor of an unknown type](exclude-cannot-skip-an-unknown-type.md)
- [`import` flipped the sign of a conjugate](import-drops-conjugation.md)
- [`import` took either of two models in a folder](import-picks-one-of-two-indexes.md)
- [`import` read files outside its folder](import-reads-outside-its-folder.md)
- [`import` called a folder without CRCs damaged](import-refuses-a-folder-without-crc.md)
- [`import` called a large transposed chunk damaged](import-refuses-large-chunk.md)
- [`import` committed part of a model](import-takes-half-a-model.md)
- [A job could not resume from its exported step](exported-backup-cannot-resume.md)
- [A Megatron run could not be exported in DCP's format](megatron-run-cannot-be-exported.md)
- [Rare dtypes did not survive an export to DCP](rare-dtypes-in-an-export.md)
- [After an import, a `torch.dtype` came back as a tuple](import-turns-pytorch-values-into-tuples.md)
- [`import` did not say that a job would not get a trainer's other files](import-is-silent-about-a-trainers-files.md)
- [Three small faults of `import` and `export`](small-faults-of-import-and-export.md)
- [No DCP folder that Debian 12's Python had written could be imported](no-dcp-folder-of-debian-12-could-be-imported.md)
- [`export --format hf` took an outdated config](an-export-takes-an-outdated-config.md)
- [`export --format hf` took a nested language model for the whole model](an-export-took-a-nested-model-for-the-whole.md)

## Security

### A peer proved too little

A proof that is not bound to its connection and its role can be relayed, and a name, a port or a user's number proves nothing. Nothing that a peer says before its proof may decide anything. What jobs that share a token can do to each other [remains](../../docs/known-issues.md#security).

- [A job's token forged a committed step](job-forges-a-committed-step.md)
- [A user with no token got an authenticated connection by listening on a port that the store calls](stranger-on-a-port.md)
- [One user's `job.env` ran code in the other users' agents](job-env-runs-code-in-other-agents.md)
- [An agent served a process that had a wrong token](agent-serves-a-pod-without-the-token.md)
- [Any user could lock the catalog or a node's folder](another-user-locks-a-servers-folder.md)
- [`up` trusted other users' files](up-trusts-other-users-files.md)
- [A stranger's unproved words decided what a coordinator did](stranger-says-too-large.md)
- [A job's token chose the bytes of another job's restore](job-poisons-an-agents-cache.md)
- [A job that knows a launch's name can pose as one of its hosts](job-poses-as-a-host.md)
- [A job's token passed for a node or a coordinator](job-poses-as-a-server.md)
- [A stranger passed for etcd while all members were down](stranger-poses-as-etcd.md)
- [A hostile writer can give its own step two contents](writer-gives-a-step-two-contents.md)
- [Checkpoints cross the network in clear text by default](clear-text-by-default.md)
- [A job on one host listens beyond loopback](a-job-on-one-host-listens-on-the-network.md)

### A pickle came with the checkpoint

Trainers unpickle bytes that look opaque to us. A list of allowed names limits neither what a pickle does with them, nor its depth, nor its memory. A check at the restore must also run at the save, or a step commits that can never be read.

- [`import` ran a TorchScript program](import-runs-torchscript.md)
- [A restart of torchtitan ran a pickle from the checkpoint](torchtitan-unpickles-a-checkpoint.md)
- [A pickle can have its bytes taken for pointers](pickle-forges-an-object-array.md)
- [A pickle with only allowed names crashed the process](pickle-crashes-the-process.md)
- [Transformer Engine ran code from a checkpoint](transformer-engine-unpickles-a-checkpoint.md)
- [torchtitan committed a loader's state that its restart refused](torchtitan-commits-a-loader-it-refuses.md)
- [A small pickle could ask for any amount of memory](small-pickle-asks-for-any-memory.md)
- [Sound pickles were committed, and then refused at the restore](sound-pickles-commit-and-are-refused.md)
- [Megatron's default FP8 recipe was refused](megatron-default-fp8-cannot-resume.md)
- [Under activation checkpointing, another module's pickle was taken for Transformer Engine's](wrapped-module-s-pickle-is-refused.md)

### A small request cost a server much

Each request had its limit, and their sum had none. Whatever a stranger can make a server hold or compute needs a bound in total, and the server must keep descriptors and buffers for its own work.

- [A burst of requests for /metrics froze the leader](metrics-burst-freezes-the-leader.md)
- [Idle connections took the descriptors that a node needed for its files](nodes-choke-on-idle-connections.md)
- [One request of 191 kB took the leader past 4 GiB](one-request-fills-the-leaders-memory.md)
- [A job that sent slowly held all of a node's buffers](slow-job-holds-a-nodes-buffers.md)
- [With TLS, 80 kB from a stranger took 1.25 GiB](tls-stranger-claims-memory.md)
- [A stranger could choose a costly group for TLS](costly-groups-in-tls.md)

## Operating and testing

### An upgrade or a rewritten record lost something

A leader writes records back whole, so it drops any field that it does not know, and a newer record stops an older job. Every new field raises the format, and a verb that only reads must not. What an earlier release saved is loaded as that release loaded it.

- [An older release served a newer store, and stripped its retention](old-release-strips-retention.md)
- [After `recover --force`, a node that was drained while paused deleted its files](forced-recovery-wipes-a-paused-node.md)
- [After an upgrade, a Lightning hook undid a conversion that was never made](lightning-upgrade-undoes-a-hook-that-never-ran.md)
- [An upgraded folder's records kept their old format](an-upgraded-folder-keeps-its-format.md)
- [A verb of the new release stopped a job of the old one](a-new-verb-stops-an-older-job.md)
- [A dry run stopped a job of the last release](a-dry-run-stops-an-older-job.md)
- [The migration brought back a step that a rewind had gone past](the-migration-reinstated-a-diverged-step.md)

### A recipe or an environment was never tried

Tests start a store on loopback, as one user, with the right settings. Users follow the manual, under a scheduler that kills agents and in containers with other clocks and names. A recipe is code, so run it as it is written.

- [The steps for an upgrade lost a job's last step](flush-ignores-a-save-in-flight.md)
- [An agent that started before the store's name resolved never mirrored](agent-started-before-dns-never-mirrors.md)
- [The Slurm recipe never replaced a dead agent](sbatch-job-trains-on-without-an-agent.md)
- [A worker whose clock differed from its agent's could never save](worker-clock-fails-every-save.md)
- [An etcd that was set up as documented ran out of quota](documented-etcd-runs-out-of-quota.md)
- [The recipes let a scheduler end an agent before its commit](schedulers-end-the-agent-first.md)
- [The first example for PyTorch failed on another world size](first-example-fails-on-another-size.md)
- [A preemption loses the held snapshot](short-grace-loses-the-held-snapshot.md)
- [The recipe for a deployment left the catalog open](the-recipe-leaves-the-catalog-open.md)

### A message said something false

Status, metrics and advice had been written for the usual case, apart from the rule that they describe. They should ask the same function as the rule. Advice is tested by following it.

- [Smaller false statements and tracebacks](false-remedies.md)
- [`NotServing` did not fire when a leader lost all its nodes](not-serving-alert-stays-silent.md)
- [`status` said that all was well while no save had room](status-says-serving-while-no-save-fits.md)
- [`flush` called an import committed that was still uploading](flush-calls-an-import-committed.md)
- [`import` advised an option that it lacks](import-advises-an-option-that-it-lacks.md)
- [`close` advised a copy that got round the archive's guard](close-advises-a-copy-past-the-guard.md)
- [`flush` denied a run that only a copy had made](flush-denies-a-copied-run.md)
- [The advised way to give a backup up did not work](the-advice-to-give-a-backup-up-fails.md)
- [The advice for giving a backup up failed beside an empty disk](the-advice-to-give-a-backup-up-lacks-force.md)
- [`status --check` passed jobs that saved nothing](check-passes-a-job-that-saves-nothing.md)
- [On a full folder, verbs called a live job silent](verbs-speak-for-a-leader-that-answers.md)
- [A dry run of `recover` said "Serving." of a store that did not](a-dry-run-of-recover-said-serving.md)
- [`report` divided by zero](the-report-divided-by-zero.md)
- [`status --check` said that a healthy run could commit nothing](the-check-blamed-a-healthy-run.md)

### No store can tell the two cases apart

A limit needs a proof: two histories that look the same to whoever decides, and need different answers. Several things that we had called inherent had no such proof, and were fixed once somebody tried to write it.

- [Four wrong answers that no call shows](changes-that-no-call-shows.md)
- [Open: faults that leave no trace in reach](no-trace-left.md)
- [Replaced disks stop a store until `recover --force`](replaced-disks-need-a-forced-recovery.md)
- [A store of three domains can lose none while a seat moves](a-moving-seat-spares-no-voter.md)

### The fault was not the product's

A check can be wrong, a simulator can leak the real machine's state, and a dependency can crash. Such a verdict needs as much evidence as a bug, and a changed check needs [a second reader](../replaced-tests/README.md).

- [A rank of a torchtitan test died of a corrupt heap](gloo-corrupts-the-heap.md)
- [Two tests used one run's name on the shared store](two-tests-share-a-run.md)
- [A drill took a damaged mirror for a copy](drill-counts-a-damaged-mirror.md)
- [The soak on etcd did not level off](etcd-soak-does-not-level-off.md)
- [Dismissed: a missing step gives `UnavailableError` while the last commit cannot be read](missing-step-in-an-outage.md)
- [A seed failed in a sweep, and passed when it was replayed](seed-does-not-replay.md)
- [A takeover's first snapshot commits after a restore that has raised](a-takeover-commits-after-a-restore-that-raised.md)
- [A seed did not always replay](a-seed-that-did-not-replay.md)
- [An owed commit looked like a timer's](an-owed-commit-looked-like-a-timer-s.md)

### Runs that found several bugs

Fresh seeds keep finding what the project's own seeds have stopped finding. These pages trace all failures of a run, whatever their causes. So does [the page on the first fault tests](../bugs-found.md).

- [Fresh seeds, once parts could lie on the disks](seeds-after-the-disks.md)
- [Fresh seeds before the long run](seeds-before-the-long-run.md)
