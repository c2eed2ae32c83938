# A call with 14,400 names

> **Replaced in part.** The guard no longer reads versions and samples, but [watches pages](overlap-without-guesses.md).

**Problem.** Torchtitan gives each parameter its own copy of the optimizer's options. For its 405B model a rank therefore has 14,400 names: 2,907 DTensors, 885 step
counters and 10,620 plain values. Its wrappers build new dicts at every call, and the learning rate changes at every step. A later overlapped call may block for 30 ms
beyond the trainer's own `state_dict()`. `benchmarks/many_names_call.py` imitates that state, and showed ten times as much, with a full garbage collection in every fifth call.

## The result

The two versions ran side by side on 32 cores with a load of about 55, for 20 and 30 calls. Each cell has the mean and the worst CPU time of a call in ms, and then the full collections.

| State | Before | After |
|---|--:|--:|
| As torchtitan gives it | 282, 563; 4 | 37, 43; 0 |
| The same, with weights that are detached anew at each call | 313, 605; 4 | 37, 46; 0 |
| Shards and arrays, through the core | 200, 478; 4 | 23, 26; 0 |

**Under that load the PyTorch states miss the limit.** Four later runs of 30 calls, with loads of 20 to 30, gave means of 27, 29, 36 and 40 ms for them, and one gave 16 ms through the core.
A script of the same kinds of operations took 1.4 times as long under load as on the idle machine, which suggests about 26 ms there. That is an estimate.
The last run, of 40 calls with a load of 33, passed with means of 18, 21 and 12 ms for the three states. The code on this path was the same, so we ran the benchmark on a quiet machine.
There, on 4421337, the two PyTorch states took 21.6 and 23.4 ms in the mean, and 37.8 and 42.9 ms in the worst call. [Inside torchtitan](torchtitan.md#on-a-quiet-machine) the call still misses the limit.

## The steps

Each row adds to the one before. The figures are the mean CPU time in ms over 10 calls, one run each, under loads of 17 to 320. Runs of the same code differed by up to 12 ms.
The designs that lost were steps of one sitting, and are not in the history.

| Design | PyTorch | NumPy |
|---|--:|--:|
| Take scalars in bulk, pack each different object once, and keep boxes and the tables of copies | 83 | 32 |
| Read one property of all tensors at a time, with `map` | 45 to 57 | 36 to 38 |
| Instead, read everything about a tensor in one visit. Read an array's address without `ctypes` objects | 44 | 32 |
| Keep the scalars' names and boxes apart from the tensors', and keep the guard's verdict | 40 | 25 |
| **Let each tensor keep its own placement objects, so that they compare by identity** | 32 to 37 | 23 |
| Check shapes, strides and dtypes with `torch._C._dynamo.guards.TensorGuards` | 33 | |

The last was a trial patch. It shortened the visit to the tensors from 14.4 to 11.5 ms, in a run where every other part was slower. We left it out, because it is private,
and needs a second way to read tensors for whenever its one answer for all of them is no. It is the next thing to try if the limit is still missed.

## Why the work did not move to the copy thread

The plan was to take only references at the call, and to leave the rest to the copy thread. But most of what is left is the guard's evidence. A tensor's storage, size, version and samples
show a change only if they were read before the trainer went on, and the samples can be read safely only once the shape and strides are known to be the same as before.
Scalars could wait, since they cannot change. But their sizes decide the layout and the arena, whose errors `save` raises, and in bulk they take only 2 ms.
Python's work on the copy thread also holds the GIL, so a trainer that is bound by Python pays for it anyway.

## What is kept, and what a stale answer could do

- **Names and boxes of scalars** (`worker/scalars.py`) are used again only if the keys, the kinds of their values and the packed sizes are all equal. The values are read at every call.
  They share bytes by identity and never by equality, since `1 == 1.0 == True` and `0.0 == -0.0`.
- **The guard's verdict** on what to clone used to be worked out at every call. It is now kept while the names, the boxes and the `id` of every storage, parameter, moment and buffer are the same.
  An `id` can pass to a new object. The worst that this can do is to watch a tensor that would have been cloned, or the reverse. A state with a tensor that is new at each call gets no gain from this.
- **The memory of clones** goes to a later call once the copy has let go of it, up to 32 MiB. [An earlier try](cost-of-a-call.md) had removed this again. For 300 tensors of 512 KiB with no owner, and with freed pages
  given back to the system between calls, a call now takes 2.9 ms of CPU and 10 page faults, where it took 6.4 ms and 537. The 50 ms of [the lost-time benchmark](lost-time.md) was not measured again.

For the 392 tensors of `benchmarks/snapshot_cost.py`, on one rank, the call's CPU time fell from 5.1 to 3.8 ms in one pair of runs, and from 6.5 to 4.8 ms in another. The other threads' time stayed at about 3.4 ms.
The limit of 10 ms for the slowest of 16 ranks was not measured, and nothing here shortens the wait for a core, which was its largest part.

## Wrong guesses

- A pass with `map` runs no Python code for each tensor, so we expected it to beat a loop. On their own, the passes took 11 ms and the loop 9 ms. Within a real call the passes took over 20 ms and the loop 15 ms.
  We counted no page faults or collections there, so the likely cause is that 3,800 tensors leave the processor's cache between passes.
- We made equal signatures one object, to keep them in the cache. That took away the shortcut by identity when placements are compared, and the visit was no slower once it was undone.
  Sharing only the rest of the signature took under 1 ms off the visit in two pairs of runs, so we left that out too.
- The guard had been sampling the 10,620 packed scalars in the first designs, because they were in the same lists as the tensors.
- A first version of the watch read each DTensor's local tensor again after the copy. FSDP can replace that tensor in a forward pass, which would have failed a good save. A test now covers it.
