# Declaring DDP's replicas

**Problem.** Under `DistributedDataParallel` every tensor is plain, so each rank staged all of the model and its moments in three arenas. Eight ranks took 38 GB for a state of 1.9 GB.

The wrapper says which ranks hold a parameter, but not which ranks *save* it. A program may put the model in rank 0's state alone, from the start or only for its last commit. A rank that staged an eighth would then leave a gap.

| Option | Why not |
|---|---|
| Declare whatever the wrapper has | Such programs would fail. |
| A collective or a barrier in each save | A save would wait for every rank, also in a signal handler. |
| The first rank stages all, and the others only hash | One host would upload everything, and a state on another rank alone would still fail. |
| Learn from the leader's plan of the first save | The first arena would be whole after a resume too. A later change would still lose a save. |
| Agree on objects at the restore | Ranks may have the same optimizer with different moments, as a sharded Muon has. |
| **Agree once on names, and keep to it with stand-ins** | |

Only the last was built.

**Offers.** When a rank first meets such tensors, it adds one to a counter in the process group's store, under a digest of their names, types and shapes. It declares them once the counter has reached the size of the group.
Until then it stages them whole, which is always right, since the planner uses the holders that declare the fewest replicas. The parameters are one offer, and each optimizer's moments another.

A thread makes the offers and counts them, for a minute after each call, so no save waits for the store or for another rank. A restore offers what it has filled, and `prepare` waits up to a second for the count.
The first version also waited in the save that made an offer, which broke the promise that a save waits for no other process.

Without that wait, a new run's first save stages its moments whole. No other arena is reserved at that size, and that one is replaced when it is next used. Ranks that have seen the count and ranks that have not may share a step.
The counter's key has the launch's name and epoch, so no other Checkpointer counts an old offer.

**Stand-ins.** A rank that has made an offer and later leaves the entry out still has the tensor. It stages its part, marked by a replica number beyond the last. The planner uses that only if another rank declares the same tensor.
So nothing is saved that all ranks have left out. If the rank has also freed the tensor while others still save it, the save fails and names the missing replica.

A name stays with the first tensor that was offered for it, and the digest has the wrapper's number. Without those, a restore into a second model made its tensors the stand-ins, and the next save failed as if replicas differed.

We first found the tensor again by a weak reference. That would make `torch.utils.swap_tensors` refuse it, so it goes by its parameter, optimizer and key.

**What stays whole.** Buffers, parameters that DDP ignores, names in `may_differ`, the moments of a `ZeroRedundancyOptimizer`, and tensors under 16 KiB, which the leader plans in bundles. So do the moments in a bare `optimizer.state_dict()`, which does not lead back to its optimizer.

A restore sizes the first arena as if the offers will be accepted. If they are not, the first save allocates a larger one.

[The comparison's page](comparing-in-one-pass.md) has the figures.
