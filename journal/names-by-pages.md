# A worker reads the names that it asks about

## The problem

Every worker of an adapter listed all 660,000 names. On another world size it also read the trees of all ranks, of which a ZeRO job has 17,000. The aim for both is 0.3 s.

## What changed

- The agent hands on the manifest's pages of names as they are, and a worker unpacks one when it asks about a name on it. All are still listed for `rename`, `unexpected`, `broadcast`, `describe`, the adapters that call `Pinned.tensors` or `values`, and a PyTorch state with a tensor that was not saved.
- A tree is decoded by its known fields, and equal forms are decoded once. The leaves of all ranks are no longer listed, but looked up in the branches above a name.
- The warning about names that have no place went through every name under each object, on any world size. A rank in its place now looks only under its own leaves, and the others stop counting at 1,000.

| `benchmarks.scale.trees`, CPU seconds, in turn on a quiet machine | Before | After |
|---|--:|--:|
| The names | 0.49 to 0.54 | 0.01 or less |
| The trees, on another count of ranks | 3.14, 3.14, 3.09 | 1.09, 1.05, 1.15 |
| The walk of one rank's state there | not timed | 0.15 |

So the same ranks meet the aim, and **another count misses it, with 1.3 s.** Each worker there still fetches all trees, and that transfer is not in these figures.

## Why all trees are still read

[The rules for another layout](values-that-differ.md) ask about all ranks: whether every one had a key, and whether their values differ. We found no way around that which was both exact and small. None of these was built.

| Option | Why not |
|---|---|
| Each tree's name has a filter of the names in it, and a worker fetches those that match. | A fresh optimizer does not show which names it will want, so the walk would wait for a read again and again. Many places look at all forms of a branch. And PyTorch's restore needs every tree that has a plain value, to find the ranks' copies, so it would gain nothing. |
| The leader joins the trees as it plans. | It would cost each plan over a second, and the leader would have to read values. |
| The keys come from the list of names. | That is the guess which [the stored tree](the-stored-tree.md) has replaced. |
| Parse only the branches that are asked for. | By the profile, inflating and splitting the trees would still take 0.5 s. |

The first becomes worth trying once a checkpoint records which plain values differed, since a restore would then need no copies of the others.
