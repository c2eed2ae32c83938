# Verbs that delete: drain, rm and kept steps

> **Replaced in part.** Retention [belongs to the run](continuing-a-run.md), and no longer to the launch that gives it.

**Problem.** Until now only retention deleted anything, at a commit. An operator's verbs can come at any moment, be repeated after a lost reply, and reach a leader that is about to be deposed.
These were settled by reasoning about such races, not by measuring, and each has a test in `test_verbs.py`.

## Drain

| Option | |
|---|---|
| Copy the node's files to others | A quarter of the reads at 4+2. But it is a second mover beside repair, and cannot drain a dead node, which is the case that needs it most. Not built. |
| **Count the node's fragments as lacking, and let repair work** | Chosen. A few lines in repair, and its rate limits and checks come with it. |

The node may go when every checkpoint has its full width without it. That is stricter than "no worse than before", but needs no knowledge of what a dead node held.

**A wrong guess.** My test added a seventh node and then drained one, and the drain could not finish: the saves in between had become 5+2. Repair keeps a stripe's width, since coding anew would change a
committed manifest. At first the docs said to mark the node before adding the other, but that is not the order in which anybody replaces a machine.

| Option | |
|---|---|
| Always leave one node out of each stripe | Six nodes would store 1.67 times the bytes, not 1.5, for a drain that may never come. |
| 4+2 all the way from six to nine nodes | 1.5 times on nine, not 1.29, and it still fails from five to six and from nine to ten. |
| **No wider than the coordinators' `--nodes`** | Chosen. An extra node takes its share by rotation, as from eleven on. Below five it does not apply, or a store left at the default of 2 would never get its second parity. |

**Who tells the node to empty itself?** The leader, in its answer to the node's announcement. With an `--undo` that worked after the end, a deposed leader could give that answer about a node that is back in
service. So a drained name never returns, and the answer cannot be out of date.

My first version emptied any node that came under a drained name. But names default to addresses, so a live disk moved into a drained machine would have been wiped. Now only a process that the leader has had in
service empties itself.

## rm

It names saves by serial, not by step. Otherwise a repeat after a lost reply could remove a step that had been committed again. A dry run applies the real rule to a copy of the record.

## keep_every

`keep_last` applies to the launch that gives it. If `keep_every` did too, one restart that forgot the option would delete months of milestones at its first commit. So a step is marked as kept when it commits, which
also leaves a single mechanism for it and for `shardline keep`. The marks are in the run's record, and etcd limits that to 1.5 MiB; hence the limit of 1,000.

## verify

Decoding on the operator's machine would pull 5 TB through one link, and never touch parity. So the nodes read their own disks, side by side. Each record's checksum covers its cell and the writer's checksum
of the block. What this does not exercise is the decoder, which every restore does.

## The limits in detail

A draining node that is up waits for every save that was in flight when its drain began. It waits no longer once a host that the save needs has been silent for a minute.
If a stripe is wider than the store has domains, a duplicate on that node can give it a margin. The drain copies such a duplicate within its domain, and gives it up if no other node there can take it.
