# Comparing a snapshot's copies

> **Replaced.** A snapshot no longer gets spot checks, but [the commit's full comparison](bugs/held-snapshot-can-never-commit.md), now [in one pass](comparing-in-one-pass.md).

**Problem.** Copies were [compared](comparing-copies.md) only at a commit. A snapshot whose copies differed was "held", took the place of the last sound one, and could never be committed.
A job that failed before its next periodic commit lost all its steps since the last, without ever having heard of a fault.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Send the commit's fingerprints with every snapshot | 14,400 names on 2,048 ranks at 8 bytes are 236 MB to the leader at every step. |
| Compare only the first snapshot of each layout | Copies often begin equal and then drift, as batch-norm statistics do. |
| Each host sends one weighted sum, and the sums cancel if all copies agree | It covers every tensor at every step. But the weights come from the plan, which adds a round between leader and hosts, and a sum cannot name the tensor. |
| **Each host sends the fingerprints of some tensors, chosen by name** | It needs no plan and no new message. A large job is covered only in turns. |

A host sends at most about 2,048 boxes, and the job 32,768. The leader fails the snapshot while it is still collecting it, as it does one whose shards leave a gap.
Once a turn has failed, the hosts check it at every snapshot. Otherwise one tensor that differs would fail only one snapshot in hundreds, and never the two in a row that stop a job.

These are CPU times of the pure functions, the least of five, on a loaded machine. None of it is in the stall.

| State | Turns | A host sends | Agent, each snapshot | Agent, each new layout | Leader, each snapshot |
|---|--:|--:|--:|--:|--:|
| 8 ranks on 2 hosts, 300 shards of 1.6 MB and 100 scalars each | 1 | 61 kB | 6 ms | 1 ms | 3 ms |
| 2,048 ranks on 256 hosts, 2,900 shards of 0.8 MB and 11,500 scalars each | 512 | 4 kB | 3 ms | 22 ms | 25 ms |

**What is left.** At the full size, a slip that touches hundreds of tensors shows within a snapshot or two, but a single tensor may wait for 512. Beyond 16 MiB for each snapshot, boxes are sampled.
If that proves too little, the weighted sum is the design to build.
