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
| Agree once on names, and let a rank that leaves one out still stage its part, as a *stand-in* | It was built, and was wrong. See below. |
| Announce each call, and copy the rest if some rank has not answered when the part is copied | It is sound, but a call with `overlap` is too short for an answer. |
| **Agree once on names, and only for snapshots** | |

**Offers.** When a rank first has such tensors in a snapshot, it adds one to a counter in the process group's store, under a digest of the store, the launch, and their names, types and shapes. It declares them once the counter has reached the size of the group.
Until then it stages them whole, which is always right, since the planner uses the holders that declare the fewest replicas. So ranks that have seen the count and ranks that have not may share a step. The parameters are one offer, and each optimizer's moments another.

A thread makes the offers and counts them, for a minute after each call. The first version waited up to a second in the call, which broke the promise that a save waits for no other process.
So the first snapshot is whole. No other arena is reserved at that size, and the large one is replaced when it is next used.
Its pages are given back then, since otherwise the host still seemed to have 7 times the unique bytes. With four ranks on a busy machine, the arenas now peak at 5 times, and settle at 3.

**Why stand-ins failed.** An independent tester had rank 0 swap in its averaged weights and save them alone. The others stood in with their own weights, so the save failed and blamed rank 0's accelerator. With `compare_in_turns`, such a snapshot was held, and restored to a mix.
No protocol can mend that afterwards, since rank 0 has staged only its part. It also failed if the others had dropped their wrapper, and names that changed left stand-ins for ever.

**What that costs.** A save stages whole copies, as it did, so a job that only saves gains nothing, and one that mixes saves with snapshots grows its arenas again. With declared saves, a commit had taken 997 ms in place of 1,418.
If some ranks leave the model out of a later *snapshot*, the plan lacks a replica and that snapshot fails. Each rank then stops declaring. At first two such failures in a row made the next call raise, which the same tester found. They are no longer counted as the program's fault.

**What stays whole in snapshots.** Buffers, parameters that DDP ignores, names in `may_differ`, the moments of a `ZeroRedundancyOptimizer`, and tensors under 16 KiB, which the leader plans in bundles. So do the moments in a bare `optimizer.state_dict()`, which does not lead back to its optimizer.

[The comparison's page](comparing-in-one-pass.md) has the figures.

**The one failure stays.** Rank 0 makes the same call whether or not the others will have the model, and its arrays change as soon as that returns. So it must wait for their word, stage all, or risk the gap. The first breaks the promise that a call waits for no other process, and the second gives the memory back that this page has gained. The outcome now says by a field that a replica was absent, where the worker had matched the error's text.
