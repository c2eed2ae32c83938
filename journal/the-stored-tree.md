# The stored tree

> **Replaced in part.** An object's NumPy arrays are [no longer filled in place](as-with-pytorch-s-files.md), and values that differ between ranks have [a rule of their own](values-that-differ.md).

## The problem

A checkpoint had only dotted names. A restore rebuilt the state's form from those and from a fresh object, which differs from a used one: an optimizer has no moments,
and a loader has `None` where it will have a dict. Each repair was a guess: outlines for three kinds of branch, a hook that watched an optimizer's first step, a search of the
process for an optimizer's model, and an exchange among the ranks to tell a dict that had grown from one that was now divided. Twelve known issues came from these.
An optimizer that holds others, and a streaming loader, committed and could not be restored.

## The rule

A save stores the form, and an object loads the tree that it saved. PyTorch is the oracle: `tests/integration/torch/oracle.py` runs each job twice, once through `torch.save`,
in fresh objects and in ones that have gone further. Real optimizers, schedulers, averages, loaders and 360 random trees go through it.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where the tree is | In the manifest; in a plain value for each rank; in plain values named by their hash | By hash. Equal trees are copies of one value, and the leader knows nothing of them. A small `PerRank` says which a rank has. |
| One tree or several | One for the state; one for each top-level branch | Several. A loader keyed by rank would make each rank's tree different, and a resized job of 2,048 ranks would parse 2,048 copies of the model's. This is arithmetic, and was not run. |
| When it is read | With the tensors; before them | Before, since it says what to read. Hosts share blocks only in a restore's first read, so such a read is marked as aside and asks the leader for no owners. |
| An object's plain values that differ by rank | Keep one and warn, as before; refuse the save; keep each rank's | Each rank's too. One copy gave every stage of a pipeline the same `base_lrs`. Refusing would stop jobs over a timer. The cost is one more copy of those values on each rank. |
| Keys that only some ranks saved, on another world size | All to all; ask the other ranks; to those who have them | To those who have them. What all ranks saved goes to all, since no rank can tell a divided dict from one that has yet to grow. |
| A module's keys | All that were saved; those that it has | Those that it has, and those that its own loading code may want. A stage of a pipeline must not get the other stages' layers. |
| The sharding of a new tensor | Like its parameter if the shapes agree, as before; as saved; like the held tensors that were saved alike | The last. The first sharded a whole preconditioner, and a saved mesh may be gone. On the same ranks it equals the second. |
| The program's own dicts | Whole; as they ask | As they ask, as documented. An empty dict, a list, a `None` and a `Counter` can ask for nothing in particular, so they get what was saved. |

## What failed

- **Asking every object for its state before the load.** The oracle showed that torchdata's `Loader` begins a pass when it is asked, and then ignores what it loads, with no error.
  So an object is asked only if it has tensors to fill, and an iterable one only if the tree is not enough.
- **Naming an object's note by its prefix.** A random tree with the key `""` had a leaf of that very name.
- **Reading the root's part alone.** It took the other parts' branches for leaves, and so one rank's keys for another's.

## An object's own tensors

At first an object was given its own tensors, filled in place. A ring buffer that loads its rows from the top, and a module that resets itself before it loads, then came back wrong in silence.

| Option | What comes of it |
|---|---|
| Read into new tensors, and leave the object's alone | An object that was written for DCP, and loads only its plain values, would lose its tensors in silence. |
| Notice a write during the load | NumPy and `.data` raise no version, and an ordinary `copy_` raises one. |
| Copy, except within a module's or an optimizer's `state_dict()` | It was built first. It took 50 lines, and a wrapper that resets its model stayed wrong. |
| Fill in place, and give other code than torch's own a copy | Chosen. Both kinds of object are right. |

At first DTensors, other subclasses and tensors on a full device were not copied, which left those wrong in silence. Tests then showed the same for a `Shard`, a `PerRank`, a `Keyed`, a skipped tensor and a tied weight's second name.
Now all are copied. These were the options for a device with no room, of which only the last was built:

| Option | What comes of it |
|---|---|
| Lend the tensor, and compare checksums around the load | It misses a change that is undone, and an object that keeps the loaded tensor for later. |
| Copy to the host | An object that assigns gets the wrong device, and an optimizer moves its moments back while the old ones live, so it needs the same room. |
| Try the copy, and refuse by name | Chosen. `torch.load` would run out of memory there too. A wrapper around `set_state_dict` now needs room for its state twice, and the error says how to do without. |

## A loader that is asked

Not asking was not enough for torchdata's `nodes.Loader`. It is asked if there is no tree, by every `dcp.load`, and within any object that also has a tensor. Each time it began again in silence.
Asking again after the load and comparing would refuse every loader that loads lazily, as this one and Hugging Face's do. Building its state from dotted names is a guess.
So its `__iter__` is changed to prefer a loaded state, which is the only way to reach one that lies within another object.

## A trial by a second engineer

About 370 cases went through the oracle: the optimizers of pytorch_optimizer, timm, torch-optimizer, schedulefree, prodigyopt, Opacus and Transformers, several schedulers, averages, metrics, LoRA, parametrizations and 110 odd trees and modules.
On two ranks, each of 13 ways to wrap one model resumed from each other. The trial found the case above, a dict whose `__getattr__` gives its items, which crashed the save, and a false warning for a `ZeroRedundancyOptimizer` in a list.
NAdam and ASGD differ from the oracle under bfloat16 and float64, since PyTorch's load casts their float32 scalars. Keeping them is what an unbroken job does, so that stays.
Conda, Scion and ScalableShampoo keep objects of their own classes in their state, and are refused by name until those are registered.

## What cannot be known

- An optimizer with no model in the state has no names, so it goes by position, as in PyTorch.
- In a checkpoint with no tree, a lone NumPy array and a tensor are stored alike. Where the state has neither, the restore gives a tensor and warns.
- There, the keys "0.a" and "1.b" of a list of `Keyed` also look like the JAX adapter's first form of the keys "a" and "b". They are read so only for exactly that list.

## The cost of a call

The walk gathers flat lists of keys and types, and the tree is built again only if those have changed. These are medians of CPU time in ms for torchtitan's flat form, with no store,
from the released commit and this one at the same moment on a loaded machine. Runs differed by up to half.

| Names | Walk, before | Walk, now | Comparing the tree | The tree's size |
|---|---|---|---|---|
| 14,412 | 6.6 | 6.5 | 5.2 (3.5 in a quieter run) | 121 kB |
| 662,952 | 449 | 384 | 186 | 5.5 MB |

Finding the tensors' memory took 17 and 579 ms more before. So the tree adds an eighth to a fifth to that part of a call, though the aim was to add nothing.
The largest item, about half, is reading `requires_grad` of each DTensor. Turning `__torch_function__` off for that saved 0.4 ms of 3.7, and was left out.
Sorting a large dict's scalars with no loop in Python is what made the walk quicker. With the model and optimizer themselves in the state, the walk fell from 22 to 15 ms,
since no outlines are made, and the tree added 4.

## The size

The aim was that `torch/` and `worker/` together would shrink from their 10,202 lines. They had 10,442 once the tree was built, and `state/` has about 680 more.
The files that kept, guessed and searched for forms are gone. Against that stand what 2346c71 could not do: split optimizers (203 lines), DCP's protocols and checks (176), and its other layouts and nesting for import and export (180).
A search for unused code found one needless export. Moving the folder's reader out of `torch/` would meet the number and remove nothing, so that was not done.
