# Staging tensors that wrap others

**The problem.** An independent tester saved a model with torchao's float8 all-gather by `dcp.async_save`, and the step committed with bytes that nobody had written. Such a weight has no storage of its own.
DCP's stager calls `new_empty` on it and copies its attributes. That is right if the result is again a wrapper, as for a DTensor. But this class answers most operators with a plain tensor, so the copy is uninitialized memory with the real weight in an attribute that nothing reads.
DCP's own writer saves the same garbage. `dcp.save` and the Checkpointer were right.

| Option | Verdict |
|---|---|
| Recognize the bad copy when it is written | Not built. It is a plain tensor with a tensor among its attributes, and so is a parameter with Megatron's `main_grad`. |
| A stager of our own for every release | Not built. DCP's keeps shared storages, attributes and the types of containers, and programs rely on that. |
| Replace wrappers in the state, and then call DCP's stager | Not built. It misses a wrapper within another wrapper or within an object. |
| A subclass of DCP's copier that is handed a wrapper's items in its place | Chosen. The copier's own recursion finds every wrapper. |

A writer's `stage` is not the whole cure, since a program may give `async_stager`, and DCP then never calls `stage`. The writer sees that argument only when DCP's logger asks for its `checkpoint_id`, so that is where it gives the program's stager the same subclass.
A program that stages by itself and then calls `dcp.save` has garbage before Shardline is involved.

Releases before 2.9 have no such stager, and that of 2.6 does not copy a tensor that is on the host at all, so the next step would change the checkpoint. There the writer walks the state with DCP's own function and copies each tensor.

**The other paths.** One test now takes two kinds of wrapper, whole and as a DTensor's local part, through six ways of saving and three of restoring. Reading the code for it showed one more hole: a wrapper that decodes its items for every operator was refused only if `__tensor_flatten__` gave it away.
Otherwise a restore filled a temporary copy and reported success. Now two views of a wrapper must lie at one address.
We expected DCP's `BlockingAsyncStager` and a wrapper within a `PerRank` to work too. Both raise, the first in PyTorch's `deepcopy`, so neither gives a wrong answer.
