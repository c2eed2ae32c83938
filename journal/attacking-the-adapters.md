# Attacking the adapters

> **Replaced in part.** Overlapped saves are guarded by [watched pages](overlap-without-guesses.md) and not by versions, and a load of only the weights now [gives them to the masters](bugs/first-step-undoes-restored-weights.md).

A reader who had written none of the adapters followed their pages literally, and restarted real jobs while agents, nodes and the leader were killed or paused.
All figures are from one machine of 32 cores with a load average between 70 and 170.

## Under faults

Each job took overlapped snapshots and saves. Faults came at random times, during training and around the start of a restore. A restart had to resume no earlier than the last step
that any rank had heard to be committed or held, and with the right bytes. The scripts were not kept.

| Job | Starts | Faults | Compared with | Wrong |
|---|--:|--:|---|--:|
| torchtitan, 2 hosts | 18 | 30 | The digests and losses of a job that never stopped | 0 |
| Megatron in bf16, 2 hosts | 24 | 48 | The digest of that step when it was saved | 0 |
| JAX, on 2 or 3 processes in turn | 23 | 46 | The values that the step must have | 0 |
| Lightning, on 2 or 3 ranks, saves only | 4 | 4 | The losses of a job that never stopped | 0 |

Only one in three of Megatron's starts followed a kill. The others opened a new Checkpointer and built a new model in the same processes.
After the fixes below, the first three ran again with other seeds: 31 starts and 57 faults, and none was wrong.

## What following the pages found

- **Ctrl-C hung torchtitan.** Under a real `torchrun` the ranks stayed until they were killed 30 s later. torchtitan closes its manager in `__del__`, which ran when Python had stopped
  the threads that `close` waits for. The tests' ranks are forked and never get that far. `close` now does nothing at that point, and the store rescues the snapshot as after any crash. The job ends in 3 s.
- **The JAX page's loop lost its end.** JAX queues steps, so the loop ended far ahead of the device. With `stall_limit` at eight steps, 22 of 40 snapshots were skipped, the last `commit` raised,
  and the run was left at step 18. `commit` now waits for the state first. The page's loop calls `wait_staged`, with which 39 of 40 snapshots were held.
  Making `snapshot` itself wait was not built, since a slow copy would then stall training where it should cause a skip.
- **A Megatron job in bf16 lost the weights that it had loaded.** The page and an error both advised loading only the weights. The optimizer's first step then put back the random ones,
  and the loss went from 4.2 to 4.9. The adapter cannot call `reload_model_params` on an optimizer that it was not given, so the page, the error and the warning now say to.
- **JAX dropped what a `None`, a list or an empty dict had gained,** without the warning that the other checkpointers give.
- **Megatron saved rank 0's unsharded entries without comparing them.** Each rank now also saves them under names of their own, so the store's usual comparison warns, and a save still has no collective.
  That warning advises `PerRank`, which the adapter refused, so it now takes that too.

## torchtitan's fused weights and its first save

A fused weight too large to clone was guarded only by 16 sampled items. With one other item changed during the copy, the step was committed.
A Shard that is a view of a known parameter is now watched by that parameter's version. Watching every Shard's own tensor was not built: Megatron's are views of buffers that it shares between parameters.

The first save searched the process because torchtitan's optimizer is a container with no state of its own, and because any large Shard counted as a tensor without an owner. The guard now looks into the container,
and never searches for Shards. In `benchmarks/trainer_torchtitan.py` the first stall went from 301 ms to 11 ms, and DCP's was 106 ms. The 200 ms of `prepare` after the first step remain.

With 126 layers of width 128 on two ranks, the first save went from 478 ms to between 103 and 132 ms. A later one takes 54 to 84 ms of CPU, of which 21 to 38 ms are the `state_dict()` of the model's parts and of the optimizer.
So it takes 32 to 46 ms beyond those, **which misses the target of 30 ms** on this machine. In a profile the Shards were about a sixth of the call. torchtitan's own way to get the same state, with its gathers, took 200 ms.

## Why a warm JAX restore is slower than Orbax's

It is not the adapter. Of 0.34 s for 0.5 GiB, building the JAX arrays took 0.02 s and the worker's copy 0.05 s. Plain NumPy arrays took about as long, even with their pages already touched.
The rest is the agent, which copies each block into its window and verifies the checksum, where Orbax reads a cached file.
The benchmark also restores by columns what was saved by rows, so half of the bytes come from the other host's agent over TCP. For 1 GiB on two hosts that took 0.7 to 1.6 s, against 0.5 s by rows.
Each agent then spent 0.6 s or more in the kernel in place of 0.1 s, and met 65,000 page faults in place of 8,000, which is the size of the whole window. Keeping the window between restores might help, and was not tried.
