# Values come back as they were, or are refused

> **Replaced in part.** A `Counter` now [comes back with its keys](the-stored-tree.md), optimizers go [by name](optimizers-by-name.md), and low-bit optimizers [are saved](keyed-values.md#low-bit-optimizers).

**Problem.** The encoder asked `isinstance`, so a namedtuple came back as a tuple, an `IntEnum` as an int and a `Counter` as a dict. `MultiStepLR` keeps
its milestones in a `Counter`, and optax its state in namedtuples. The program would fail long after the restore, or not at all.

**Choice: exact types.** The standard containers have tags of their own, and any other subclass is refused at the save, by name. Rebuilding a class
from its name would import and run code that the checkpoint chooses, which is the fault of pickles. For the same reason a `defaultdict`'s factory comes from a fixed table.

A mapping in the state is not a value: it is walked, and a restore fills the keys that the caller's has. A fresh `Counter` has none, and so came back empty.
Adding the keys is not possible, because a name does not say whether its key was `3` or `"3"`. Saving it as one value would change its names from those of DCP and of
older checkpoints. So that restore is refused, and a mapping in a tuple is saved whole.

## Optimizers

An optimizer's state goes by position, so two parameters of one shape that changed places got each other's moments. The restore now compares names where it
has any: torch's `param_names`, or the names that the parameters have in the same state, which the save records. It refuses, and does not reorder, since a parameter
that has moved to another group has other settings too. A name that only one side has is let through, or renaming a layer would make a checkpoint unreadable.

`load_state_dict` casts an optimizer's state to each parameter's dtype, which rounded float32 master weights to bfloat16. The restored tensors are put back afterwards.

## Smaller decisions

- Objects are visited in order of name, as in DCP. Their methods may use collectives, and ranks that had built their dicts in different orders deadlocked.
- `merge` gets the values of the ranks that saved one. On the same world size, a rank that saved none is refused: merging for it alone would mix two layouts.
  No rank can tell that roles have changed while the world size has not, so the program says so with `always_merge`.
- torchao's low-bit optimizer state is refused by name, where it used to raise `NotImplementedError`. Stock DCP can save it, and we cannot yet.

## What a second look found

Of the 47 tests that came with c61c264, 45 fail on the code before it, and the other two check that nothing is refused without need. Then 37 odd values were tried
with the NumPy Checkpointer, the PyTorch one and DCP, as far as each applies. That found three more faults, now mended:

- An empty NumPy string was committed, and then failed the restore. Its `tobytes()` has one character, though its dtype has room for none.
- A `PerRank` or a Shard in a tuple was committed by the PyTorch Checkpointer, which could not restore it. The save now refuses it.
- A tensor inside a plain value lost `requires_grad`, unless the caller's state had one to fill.

One change of type remains. `StorageReader` hands values to DCP as pickles, and a big-endian array inside one comes back in the machine's byte order, with equal values.
