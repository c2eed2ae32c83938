# Optimizers by name, DDP's buffers, and lists of dicts

> **Replaced in part.** Lists of dicts, and the three states that this page lists as refused, now come back from [the stored tree](the-stored-tree.md).

Three ordinary PyTorch programs failed. A small script reproduced each.
Only the chosen designs below were built. The others were rejected by reading the code, and have no numbers.

## An optimizer under pipeline parallelism

**Problem.** PyTorch numbers each optimizer's parameters from 0. Two stages both had an `optimizer.state.0.exp_avg`, so the save failed as copies that differ.

The moments now go under the name that their parameter has in the state. The harder part was `param_groups`, since each stage has other members in its group 0.

| Option | Why not, or why |
|---|---|
| An entry for each parameter and option, as DCP's `flatten_optimizer_state_dict` has | AdamW has 11 options, so 300 parameters would add 3,300 plain values to every save of every rank. |
| Name a group after its first parameter | Ranks with different experts, or stages with a tied embedding, can share their first parameter and differ in the rest. |
| **Name a group after its number and a hash of its members' names** | Ranks with the same group hold copies, others never collide, and a save has as many entries as before. |

A restore reads every saved group, and gives each present group the options that its parameters had.

The simplest restore would read the groups first and the moments afterwards. But the hosts of a restore agree on how to share blocks only once, at their first read, so
the large second read would go unshared. So the moments are found from the checkpoint's list of names. The groups are read first only if a group has changed and
has a parameter whose names lead to no state: a frozen one, the other name of a tied one, or an optimizer without its model. Such a restore is right, but its hosts may not share blocks.

The old code looked up every parameter's name at every save, to record their order. The names are now kept until the optimizer's parameters or the state's names change.
This is the median CPU time of 200 walks of an FSDP2 model with AdamW, leaving out the work on shards. Two runs agreed within 0.05 ms.

| Parameters | Before | After |
|--:|--:|--:|
| 100 | 1.8 ms | 1.0 ms |
| 300 | 6.4 ms | 3.4 ms |

**The price** is that `dcp.load` asks by position, and so cannot load an optimizer that was stored this way. It raises.

## Buffers under DDP

**Problem.** Batch-norm statistics differ between ranks after a forward pass, so no save committed. DDP overwrites them with the first rank's at the next pass.

The other ranks could simply leave their buffers out. But a job in which the first rank does not save that model would then commit without them. So these buffers are treated as if
`may_differ` named them, which always saves one copy.

Neither `model.module` nor a `state_dict()` leads back to its wrapper. Searching a process that had only imported torch took 38 ms, which is too long for a save.
So the search is made once, on import, and torch's hook for new child modules reports later wrappers.

## A list of plain dicts

**Problem.** As in DCP, each dict's entries had their own names, and a restore asked only for those that the fresh list had. So a log of losses came back cut short.
Such a list is now one value, as it always was with NumPy. Rebuilding it from the names was no option, since a name does not say whether its key was 3 or "3".
`param_groups` and a scheduler's `_schedulers` keep DCP's names, so that `dcp.load` still finds them.

## What else a careless program met

About 50 small trainers were each saved, resumed in fresh objects, and compared with a run that was not interrupted. They covered torch's dense optimizers,
13 schedulers, GradScaler, averaged weights and unusual modules.

- Two gave wrong answers in silence, because two entries were one tensor in the fresh state and two when saved. That is now refused.
- A lazy module made `restore` raise, even with no checkpoint. It now starts and resumes.
- **A wrong guess.** SequentialLR with a tensor as its rate seemed to resume wrongly. The script was at fault, since both trainers shared that tensor. Looking for the cause did show that a fresh
  SequentialLR shares its `_last_lr` with its first scheduler, so a scheduler's state is now copied before it is filled.
- Three still save and are then refused by name at the restore: LBFGS, whose state is nested, observers for quantization, whose buffers change shape, and extra state that is a growing dict.
  A buffer that is None in the fresh module gives only a warning.
