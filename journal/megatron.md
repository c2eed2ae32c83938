# The adapter for Megatron Core

> **Replaced in part.** The optimizer's state is no longer stacked as in Megatron's format, but has [a name for each layer and expert](megatron-frozen-layers.md).

**Problem.** Megatron's distributed optimizer gives each data-parallel rank a flat range of the main parameters and moments. Its default format saves those ranges
as they are, and resumes only on the same tensor and pipeline sizes. Its fully reshardable format resumes on any split, but gathers the state at every save. We want any split and no gather.

## Where to plug in

Megatron's strategy classes look like the place, and are not. In 0.19, `save` replaces a strategy that does not derive from its own, and `load` wants a real DCP folder before it asks any
strategy. So the adapter replaces `save` and `load`, and Megatron-LM needs [an edit](../docs/megatron.md#in-megatron-lm).

The optimizer itself goes into the state, in place of its `sharded_state_dict()`. A function that the user calls first was the other choice, and was not built. It would have to create the moments
before anybody knows whether there is a checkpoint, and with torch's Adam such an optimizer cannot take a step.

## The optimizer's ranges as boxes

A flat range of a matrix is at most three boxes. The adapter gives those as views of the optimizer's memory, under the names of the fully reshardable format, so an imported folder needs no conversion.
This takes two private methods of Megatron's optimizer, which behave alike in 0.16.1 and 0.19.2.

`benchmarks/trainer_megatron.py` ran 942 MB on 4 ranks, as TP 2 x DP 2 in bf16. This first run was on a 32-core machine with a load of about 20. Times are in seconds, for the slowest rank.

| | Resumes on | First stall | Later stalls, mean | Worst | Warm restore | Cold restore |
|---|---|---|---|---|---|---|
| `fully_reshardable` | Any split | 5.74 | 2.33 | 2.40 | 0.85 | 1.39 |
| The same, with `mem_efficient` | Any split | 2.12 | 2.08 | 2.15 | 0.66 | 1.35 |
| `dp_reshardable` | Another DP size | 0.14 | 0.092 | 0.103 | 0.32 | 0.77 |
| Shardline, without `prepare` | Any split | 0.33 | 0.056 | 0.059 | 0.36 | 0.89 |

Our later stalls are 3% of the better fully reshardable format's, and the target was 50%. Do not expect that ratio on accelerators. Here the gather goes through gloo into fresh memory, and half of
the benchmark's CPU time was the kernel's. `dp_reshardable` shows what Megatron costs with no gather: we take 60% of its time, and our first save takes longer than its first.
On the CPU its asynchronous save copies nothing, since it forks, and the pages that training then has to copy are not counted against it. Megatron's fully parallel load was not tried.
The first load in a process also imports `ml_dtypes`, which took 0.9 s here. The medians above hide that.

Three later runs of 9d4990e on 32 idle cores gave these seconds.

| | Shardline | The better fully reshardable format |
|---|---|---|
| Later stalls, the mean of each run | 0.051, 0.043, 0.051 | 1.63, 1.57, 1.85 |
| The worst later stall | 0.062 | 1.96 |
| Warm restore | 0.40, 0.36, 0.45 | 0.75, 0.78, 0.87 |
| Cold restore | 0.71, 0.71, 0.78 | 0.96, 0.90, 1.10 |

Our first stall was 0.26 to 0.32 s. The later stalls of `dp_reshardable` were 0.054 to 0.059 s, so on a quiet machine our lead over that format is small.

## Counting replicas

A `replica_id` numbers the copies but does not count them. Saving only the main copy leaves all weights to data-parallel rank 0. Giving all copies without a count makes every rank copy all weights.
In the test's model, either way a rank stages 59 MB instead of 34 MB. So the count comes from `parallel_state`, and is the experts' own for keys with `.experts.` in them. That is a guess from a name,
but a safe one: with the dense count for experts, the save failed with "No rank holds replica 1 of the 4 declared", and committed nothing.

## What running it found

- **Importing a folder of 0.16 lost everything that is not sharded**, such as the iteration and the optimizer's step. That version keeps it in `common.pt`, beside DCP's files. `import` now reads that file.
- **Enums that are also strings were saved, and could not be loaded.** They were decoded with `Kind.__getitem__`, which for such an enum is the string's method. The tests passed, since their `args` had none.
  Only the run with Megatron-LM's real `args` showed it. The tests now have one.
- `import` refuses to unpickle unknown classes, and `args` holds Megatron's enums. It now accepts enums that are registered, and registers Megatron's if Megatron is installed.
  On 0.19.2 Megatron cannot be imported without triton, so that run had a stub for the one module that wants it.
- Megatron's own save waits for ever if `psutil` is missing, which it does not declare.

## Whether the tests can fail

Each of these faults was planted, and the named test failed.

| Fault | Test |
|---|---|
| `exp_avg_sq` is neither saved nor loaded | Both tests that kill the job |
| The main parameters are neither saved nor loaded | bf16 |
| SwiGLU's halves change places in the optimizer's state | The import |
| `common.pt` is not read | The import |
| New rows of the vocabulary are not zeroed | The larger vocabulary |
| The dense count of replicas is used for experts | Experts |
| One rank copies all weights, or every rank does; a save has a collective | The test of sharing |

The test of sharing first compared the ranks with each other, and so passed when every rank copied everything. It now compares each with a quarter of the checkpoint.
