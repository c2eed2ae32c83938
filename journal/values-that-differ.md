# A value that differs goes to its own rank or its own group, or is refused

This replaces [the search for a rank's role](bugs/one-ranks-values-for-all.md).

## The problem

Ranks may hold different plain values under one name: each stage of a pipeline has its scheduler, and each replica its place in the data. A restore on another layout used to work out a rank's "role" from the tensors that it held, and gave it the values of the ranks with a like role. Each fix of that added a guess, and an independent tester then found the guess's exception. Five wrong answers were open, and three needless refusals or crashes:

- [A scheduler without tensors went by the rank's number](bugs/tensors-do-not-tell-the-stage.md), and [a lowered base rate was put back](bugs/a-lowered-base-rate-is-reset.md).
- [A copy of a layer](bugs/a-copy-of-a-layer-hides-that-stages-have-moved.md), or [a layer that two stages train](bugs/a-moved-stage-keeps-the-rank-s-schedule-for-a-shared-layer.md), hid that stages had moved.
- A scheduler [lost keys](bugs/a-scheduler-loses-keys-that-only-its-stage-saved.md), or [got another replica's schedule](bugs/a-replica-gets-another-replica-s-schedule.md).
- Outside objects, and with the plain Checkpointer, all ranks got one rank's value. Only the save warned.

Tensors cannot say whom a value belongs to. A meter may belong to a stage's layers or to the rank's data, and both look the same.

## The rule

[The manual](../docs/state.md#values-that-differ-between-ranks) states it. It uses only what the checkpoint records: the leaves that each rank saved, and the key of each parameter group, which is a hash of its parameters' names.

- **In its place.** A rank's share is the tensors and the groups' keys that it saved. It is compared with what the restore is about to read, after the walk, so the moments that a fresh optimizer lacks count with no special case. The keys of the groups are part of the share because two stages can have the same tensors and train different ones.
- **A scheduler** gets the values of the ranks that saved all its groups. If no rank did, those that saved any must agree, except in the lists that have an item for each group.
- **Forms.** A branch whose keys differ is a value that differs, unless the keys are tensors' or the state names one of them. The keys of a `Counter` are data, so naming one does not count. A scheduler must have just those of the keys that its own ranks saved.
- **The save.** PyTorch's Checkpointer now stores each rank's copy of every plain value, and not only of those in objects. One entry tells the leader so, and without that entry a difference fails the save.

`state/roles.py` is gone, and so is all reasoning from a group's first rate, except the check that refuses moved groups.

## What else was tried or weighed

| Option | Result |
|---|---|
| A prototype in which a rank had to restore all of its share | It refused a stage that restores its model and a meter without its optimizer. A part is now enough if no rank with another share had that part. |
| A scheduler follows the ranks that saved any of its groups | My first version. It refused a stage that has one group in common with another, as for a tied embedding. |
| Refuse every branch whose keys differ | The prototype did. It would refuse an object that keeps its place under a key such as `dp_rank_1`, which DCP restores rightly. |
| Keep the warning for a `read_only` Checkpointer | Dropped. Such a reader can hand what it gets to a job that saves, as torchtitan's and Lightning's do when they start from another run. |
| Flag each value as one that may differ, in place of the one entry | Not built. Flagged boxes are not bundled, and torchtitan has ten thousand values on each rank. |
| Own copies for the plain Checkpointer too | Not built. Its restore reads no tree for most states, and its users have `PerRank` and `Keyed`. |
| Plan a moved scheduler from the tree of the ranks that saved its groups | Not built. A moved scheduler is refused if it lacks an attribute that only its stage saved, though the answer is known. |

## Adapters' bookkeeping

A trainer's files keep rank 0's bookkeeping, so an adapter must not be refused for it. Lightning's `Timer` differs on every rank, and made a resize fail in the prototype. Lightning's adapter now wraps that part in `AnyCopy`, which needs no option on a Checkpointer that the program has made. Transformers' saves it on rank 0 alone, and torchtitan's names it in `may_differ`. Megatron's no longer compares the lists of unsharded keys, since a key that only some ranks have now comes back.

## The cost

- Some restores that gave the right value by a guess are refused: an object of the program's own class that differs by stage, on another layout, and a rank with differing values that also restores a tensor which only another rank saved. Under DCP some rank gets another's value in each of these.
- A plain value outside objects is stored once for each rank, and a restore on another layout fetches all those copies. That was so within objects already. It has not been measured on a large job.

A save costs no more than it did. Two ranks took 60 snapshots each of 800 tensors, a scheduler and a step count that passed 2^8, 2^16 and 2^32, on four cores of a busy machine. The versions took turns, three times each. The stall is the slower rank's median. The leader planned once in every run. 09a6c82a stored all plain values for each rank already if the state had any object, so only the second state has changed.

| State | Stall, 09a6c82a | Stall, now | Planning, 09a6c82a | Planning, now |
|---|---|---|---|---|
| Objects, with AdamW | 18.6, 18.0, 21.4 ms | 17.9, 17.8, 18.4 ms | 24, 24, 36 ms | 24, 40, 24 ms |
| Plain dicts, with no optimizer | 5.3, 4.8, 4.9 ms | 5.7, 4.8, 5.0 ms | 27, 15, 26 ms | 26, 15, 16 ms |

## Other readers

At first only PyTorch's Checkpointer compared the copies, and every other reader got any rank's in silence. The rule now lies below the adapters, in `state/differing.py`, and `torch/differing.py` adds only the schedulers.

- **The plain and JAX Checkpointers** follow it. Most of their restores list no names, so a rank that asks for a plain value first reads one rank's entry of the tree, which shows whether there are copies. The marker that the leader reads would have been cheaper to look for, but the steps of 09a6c82a have copies without it. On four ranks with 800 small tensors in a folder, that read took a restore from 94 to 108 ms, by the medians of 20 each in turn.
- **`dcp.load`** stays as it was, since [DCP's own files](as-with-pytorch-s-files.md) give any rank's copy too.
- **An export** writes the lowest rank's copy and names the others as left out. A refusal would leave a pipeline with no backup.

That work found two more bugs. "The lowest rank's copy" was the one whose bytes came first in any entry, so an object in `may_differ` could get a mix of ranks. And a rank's entry holds all its values, so one type that the reader had not registered failed a restore which did not ask for it.

An independent tester met the first of those too, and found that `may_differ` gave a dict only the keys that all ranks had. A history that rank 0 alone had kept came back empty. Such a branch now gets one rank's keys, unless it holds tensors or the state names one of the keys.

## Format 2

Such a step has one stage's scheduler. My first version gave that to all stages, as DCP does, but 09a6c82a had mended `base_lrs` from each group's first rate, so users would have lost a right answer. If the stages' rates differed and the stored list has just the rates that groups with those numbers had, each stage now gets its own groups'. Any other `base_lrs` is refused, where 09a6c82a passed it on. Nothing shows whether other attributes differed, or whether a program lowered one stage's rate to just the first rate of another. Those come back as they did.

## Experts in a plain tensor

Two ranks each stacked two experts in a tensor that was no DTensor, and saved a view of each. The weights resume exactly, with DCP and with us. With the optimizer under one name, DCP commits, keeps one rank's moments and goes on with other losses (2.99 for 2.86). Our save fails and names the moment. With a name for each rank's optimizer both are exact, and `get_state_dict` raises for such a module. So nothing was built.

[The tests that changed](replaced-tests/values-that-differ.md) are listed apart.
