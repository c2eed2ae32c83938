# The replaced tests

When a fault test fails, we fix the system. A test changes only if it was wrong or its rule has changed, and then for one as strict. A second reader asks of each change: can a history that breaks a promise pass the new check, and fail the old one?
[One long page](../replaced-tests.md) has the earliest changes. The later ones are here, by the reason for the change, with the oldest first.

## The rule changed

### The catalog and the nodes

- [Unit and real-process tests that the fixed voters replaced](voters-source.md)
- [Simulator cases and checkers' rules that the fixed voters and the new election replaced](voters-simulator.md)
- [A plain word as the store](a-word-as-the-store.md)
- [Tests that let a reader, or the records themselves, make the store](a-follower-before-its-store.md)
- [A drain beside a read-only node](a-drain-beside-a-read-only-node.md)
- [Tests that read the wire, or made tags](tls-in-place-of-tags.md)
- [A second try for a slow node](a-second-try-for-a-slow-node.md)

### Snapshots and restores

- [Tests that went with parking](parking.md)
- [Tests that changed with the rules for restores and tries](restores-and-tries.md)
- [Tests that changed with the choice of partners](partners.md)
- [Tests that changed with the one answer for all readers](one-answer-for-all-readers.md)
- [A late rank's try proves no unequal restores](a-late-rank-proves-nothing.md)
- [An unsealed snapshot displaces none](an-unsealed-snapshot-displaces-none.md)
- [Tests that expected a fence or a save to end a snapshot](fences-and-taken-arenas.md)
- [Tests that expected a replaced snapshot to stay](snapshots-behind-a-fence.md)
- [A lost leader is named even if its job never ends](a-lost-leader-is-named-first.md)
- [A test that counted on a lost mirror staying lost](mirrors-made-again.md)
- [Two expected failures that changed with their fixes](a-staged-newcomer.md)
- [Tests that expected `held` of a job with five hosts of six in one rack](a-crowded-rack.md)
- [Tests that asserted the timers which lost held snapshots](a-minute-for-holders.md)
- [Two more bounds that forbade the minute for silent holders](a-minute-in-crash-loops-and-drills.md)
- [An import beside hosts that no leader has heard](an-import-beside-unheard-hosts.md)
- [Readers of "held", retries and restarts within a process](readers-of-held-and-retries.md)
- [Tests that changed when a restore ceased to end a commit](reads-end-no-work.md)
- [Tests that changed with the rule for `held`](held-only-when-known.md)
- [Tests that the rules of 0.2.0 had left behind](after-the-first-whole-run.md)
- [Tests of the Slurm script's own agent](a-slurm-task-s-own-agent.md)
- [Tests that pinned the leader's copy of the hosts' memory, or a loan to a reader](the-census.md)
- [Tests that expected an agent to guess](tests-that-expected-a-guess.md)
- [The test that pinned a wait of 25 s at SIGTERM](the-wait-at-sigterm.md)
- [Tests that took an absent run for a removed one](an-absent-run-is-away.md)
- [A test that relied on a lingering agent's settings](an-agent-with-other-settings.md)

### Retention and archives

- [Tests that a lower retention changes](retention.md)
- [Tests that kept the step of a held snapshot](kept-steps.md)
- [Tests that asserted two losses](kept-steps-and-a-failed-archive.md)
- [The random load of archives waits for a roll call](travels-wait-for-a-roll-call.md)
- [Tests that took any copy for descent](a-copy-is-no-descent.md)
- [Two expected failures that changed as their bugs were fixed](two-expected-failures-of-stores.md)
- [Two tests of an archive's earlier steps](earlier-steps-in-an-archive.md)
- [Tests that the rules against lost checkpoints change](archives.md)
- [A job that counts from zero begins the run again](counting-from-zero-begins-again.md)
- [The checks of a recorded history](checks-of-a-recorded-history.md)
- [Deletions wait for readers](deletions-wait-for-readers.md)
- [A test of the warning that counted on a checkpoint's exact size](a-checkpoint-s-exact-size.md)

### The state and the adapters

- [Replaced tests: the places of shards, and overlapped saves](shards-and-overlap.md)
- [Tests that changed with Lightning's numbering, and with import and export](transfer.md)
- [Tests that changed with the stored tree](stored-tree.md)
- [Tests that resumed Lightning from a program's own save](lightning-resumes.md)
- [The bytes that a JAX save reads](reads-of-a-jax-save.md)
- [A load of only Megatron's weights](megatron-weights-only.md)
- [Two checks asserted another form than the saved one](saved-forms-in-dcp-and-jax.md)
- [Tests of Lightning's paths](lightning-paths.md)
- [Copies of a key that differ](copies-of-a-key.md)
- [Tests that required replicas to be sampled](sampled-replicas.md)
- [A loader's state that grows into a circle](a-loaders-wide-circle.md)
- [A scheduler's lists that may be another stage's](lists-of-another-stage.md)
- [Tests that expected a guess about a rank's role](values-that-differ.md)
- [One comparison in place of the tests of single loaders](lightning-beside-its-files.md)
- [Tests that changed with the support of older releases of torch](older-torch.md)
- [Tests that pinned a clone for each save, and replicas that were read twice](a-kept-clone.md)
- [Tests of samples and balances](comparing-in-one-pass.md)

## The check asked for what is not promised

### The simulator

- [Two excuses in the simulator for restores from memory](excuses-for-restores-from-memory.md)
- [Checks of the simulator that a long run showed to be wrong](after-the-long-run.md)
- [Checks that asked for what is not promised](loans-and-first-commits.md)
- [The simulator's rule "timer", after a lost mirror](timer-after-a-lost-mirror.md)
- [When the simulator's operator must force a recovery](a-forgotten-term.md)
- [The simulator's rule "timer", after another launch's restore](timer-after-a-readers-rescue.md)
- [An aftermath began before every domain had a voter](seats-before-an-aftermath.md)
- [Causes that last longer than the simulator thought](causes-that-last.md)
- [Three checks that denser storms showed to be wrong](doubts-and-calm.md)
- [Snapshots that the simulator wrongly owed a restore](owed-snapshots.md)
- [An aftermath began while a drain was on its way](a-drain-on-its-way.md)
- [A drill's restart, and a slow host's only copy of a snapshot](a-slow-hosts-only-copy.md)
- [A reused name that the store had never recorded](a-name-that-was-never-taken.md)
- [A reader's second restore waits for silent hosts again](a-readers-second-wait.md)
- [A dead job kept a snapshot for a silent reader](a-silent-readers-pin.md)
- [A term's file rotted before the node could answer](a-rotten-term-file.md)
- [The check of timers took a takeover's first commit for a timer's](a-takeovers-first-commit.md)
- [The check of the minute took the wrong leader for the one that had given hosts up](which-leader-gave-up.md)
- [A check demanded a commit on disks that another run had filled](room-taken-by-another-run.md)
- [The check of timers forbade a takeover's first commit after a named restore](a-first-commit-beside-a-named-restore.md)
- [The check of skips ended a loan before its end was durable](a-loan-ends-when-that-is-durable.md)
- [The simulator took a restore of step 0 for no restore](a-restore-of-step-0-counted-as-none.md)
- [The simulator counts a run's records while they are being deleted](the-simulator-counts-records-during-their-deletion.md)
- [The check of timers forbade a takeover's first commit after a restore of an absent step](a-first-commit-beside-a-restore-of-an-absent-step.md)
- [A skip beside a silent host](a-skip-beside-a-silent-host.md)
- [The check of "sound" forgot that a retired step had been abandoned](an-abandoned-sound-step.md)

### The history checker and the soak

- [The history checker's rule "rescue", and a launch's own restore](a-launchs-own-restore.md)
- [The soak's measure of an etcd member's memory](etcd-heap-in-the-soak.md)
- [A pin that looked like a leak](a-pin-in-the-soak.md)
- [A save that raised after a burst of snapshots](a-save-after-a-burst.md)
- [Ranks that share no pin](ranks-that-share-no-pin.md)
- [A stopping agent may take a snapshot that makes up for another](a-stopping-agent-makes-up.md)

## An excuse was later narrowed or taken back

- [The simulator owed a restart a snapshot that had been replaced](replaced-before-adoption.md)
- [An import behind a held step](an-import-behind-a-held-step.md)
- [Taken back: a forced recovery when a run's change is forgotten](a-forgotten-change.md)
- [The check of progress forbade a wait that the manual describes](an-import-s-minute.md)

## The test depended on chance or on load

- [The test that a watch never waits for another thread](watch-without-the-gil.md)
- [The short history check without servers](history-without-servers.md)
- [Tests that depended on chance](floors-and-races.md)
- [Six spellings of a folder, and one term](one-folder-one-term.md)
- [Tests that raced with work in the background](races-with-the-background.md)
- [A watch that has yet to close](a-watch-that-has-yet-to-close.md)
- [Ports that another test could take](reserved-ports.md)
- [The bound on an agent's memory in a shared restore](an-agent-s-share-and-window.md)
- [A takeover's pin, and its early commit](a-pin-before-the-takeover.md)
- [An outage that meets an upload](an-outage-that-meets-an-upload.md)
- [A seed that no longer reaches its bug](a-seed-that-has-drifted.md)
- [A test compared two stale counts](counters-of-a-read-aside.md)

## Other changes, and readings of many at once

- [Changes to tests that no page had listed](unlisted-changes.md)
- [Four tests of benchmarks became cases of one](tiny-benchmarks.md)
- [Checks that had become weaker, and what took their place](restored-checks.md)
- [Small changes of checks that came with fixes](small-changes-beside-fixes.md)
- [Tests that went with fixes that were undone](tests-of-undone-fixes.md)
- [Cases that met new rules](cases-that-met-new-rules.md)
