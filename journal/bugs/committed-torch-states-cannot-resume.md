# PyTorch state that grows or has an order did not come back

> **Replaced in part.** [The stored tree](../the-stored-tree.md) has replaced the outlines.

This covers `committed_torch_states_cannot_resume` and `torch_objects_come_back_altered`, which the review of 9c4015d and a tester of the clients found.

**How it showed.** LBFGS, a per-channel observer and growing extra state all committed, and the restore into fresh objects raised. An object's `OrderedDict` lost its order, and an optimizer's entries lost integer keys and empty dicts.

**Cause.** A restore filled only what a fresh `state_dict()` had a place for, and dotted names do not tell a branch's form.

**Fix.** A parameter's nested state and a module's extra state are saved with an outline (`torch/outlines.py`). The restore makes room for each saved leaf, reads the outline in the same pass, and builds the branch from both. An outline's name has a hash of its leaves' names, so it is used only if it accounts for all of them and all ranks agree. An `OrderedDict` within an object is saved with its order. The buffers of an observer take the saved shape, and its `load_state_dict` resizes them.

**Tests.** `tests/integration/torch/test_torch_resuming.py`.

**Cost.** Such checkpoints have one more plain value for each branch, named `shardline_outline-<hash>`. `describe` and an export show it, and a `StorageReader` does not. Checkpoints without outlines restore as before, so an older one of LBFGS is still refused. So is a branch that holds a `PerRank`, a `Keyed`, a Shard or another object, if it has grown.
