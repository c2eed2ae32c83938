# Backups under running processes, and two defaults that guessed

Five known issues each had a failing test. Two were bugs, two lie beyond the fault model, and one is what DCP's own files do.

## A node sweeps only what it knows

**The problem.** A node's sweep listed each run's folder, and deleted every save that the leader's last word had declared dead. That caught fragments which were finished just after their save died. It also deleted a backup that was being copied into the folder, if its steps arrived before its records.

**The rule.** A node deletes a dead save only if it was there when a leader said so, or if this process has finished a fragment of it since. The sweep lists no folder any more, so its turns over the runs are gone too. A crash forgets that set, but the leader tells a node of all runs when it joins, which frees what the crash has left.

| Option | Why not |
|---|---|
| Sweep only the saves that this process has written | The prototype did this. A node also puts deletions off: for a record that it has set aside, and while its files have gone back. By reading, those saves would have stayed until the run's next change, which a finished run never has. |
| A trash, or a grace period | A paused copy outlasts any grace. |

**What the rule broke at first.** The old sweep had also been the retry of a deletion that the disk refused, since a leader speaks only once. The new code kept a save for a retry if its deletion raised. But the last resort, which removes what it can, raises nothing. So a disk that was read-only for 0.7 s kept a dead save until the run's next change, as a simulator's seed showed. A folder that could not be listed had the same effect, which no seed can show. Now a node remembers a save until it sees that its folder is gone, and a run until it has listed it. `test_refused_deletions.py` has both, with restarts.

The run's next commit still deletes a backup that is half copied, since that is a leader's word. So the manual still says to stop the servers.

## A request that a backup overtakes is a limit

In a folder or a bucket, the records and the bytes are put back together. That is the catalog and all that knew better going back at once, which the fault model excludes. No design can prevent the harm:

1. An agent must at some time send a deletion, or the storage fills. It can pause for any time after its last look at the records.
2. Take two histories that are the same up to that look. In one, a backup is put in place during the pause. The agent sends the same request in both.
3. The storage cannot tell them apart either. A request can depend only on the object that it names, and the backup's has the same name and bytes.

The same holds for a commit's record, whose name is free in both histories, while the backup may lack its bytes. `test_a_request_that_a_backup_overtakes_harms_it_only_if_the_agents_run` shows both. With the agents stopped at that moment the backup is whole, and otherwise reading the step raises `DataLossError`.

## A backup beside a current disk and catalog is a limit

A node deletes step S only on the word of a record that has retired S, and that a majority of the voters has stored. So no promise covers S, whatever has happened to the disks. The deletion does harm only if the later step L can no longer be read.

L can lose any one failure domain. An old disk has lost L's fragments and no more, so with one old disk L is whole. The harm needs more disks to go back or be lost than the parity allows, and the loss of L is then beyond the model already.

The store [still spares the backup where it can tell](bugs/a-backup-beside-one-current-disk.md). It cannot always. With three voters, let one be current, one old and one silent. If the silent one is current, the store is within the model and must serve, since it has its majority. If it is old too, the leader has heard just the same. It could serve and put off all deletion until every voter has answered, but then one dead voter would fill the disks. `test_a_leader_that_starts_without_a_voter_deletes_only_retired_steps` runs both histories.

## `shardline node` requires `--domain`

The default was the machine's name. Containers and virtual machines of one server have different names, so a stripe could lie on one server, which the store took for several domains. Nothing inside a virtual machine names its server reliably, so no better default exists. A warning would lose the same checkpoints. The cost is one option, and an error at the first start after the upgrade. The systemd unit has no default either.

## A mistyped folder is a first run

A restart on a mistyped or unmounted path has the same inputs as a first launch. A refusal would stop the README's example and every first `dcp.save`. A script that uses DCP's own files begins anew too, and finds its work again once the path is right. `test_absent_stores.py` runs both, and compares the steps and the values.
