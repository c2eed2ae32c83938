# JAX: a save that survives donation

> **Replaced in part.** An array that was saved with a strong type [no longer follows `like`](bugs/jax-strong-array-comes-back-weak.md).

**Problem.** A JAX step usually donates its state, so the next step overwrites the buffers that an overlapped save has yet to read. PyTorch has a hook in
which to wait for the copy, and JAX has none. Holding on to an array does not keep its buffer, which is deleted all the same.

## The options for `overlap=True`

| Option | What came of it |
|---|---|
| The program calls `wait_staged()` before each step | Not built. The whole step is one call, so nothing would overlap. |
| Take NumPy views in the call | Built and measured. On the CPU a view is free and makes JAX refuse the donation. On an accelerator the call would have to wait for the step and the transfer. |
| Queue a copy on the device | Tried only in a short script, where it cost 0.03 s for 0.5 GB, against 0.04 to 0.07 s for the next option. It would double the state's device memory. |
| **Queue a transfer to pinned host memory** | Chosen. The save owns the result, so no program can donate it, on any backend. JAX orders the transfer before the next step. |

The views are in the commit "Try NumPy views for an overlapped JAX save". By the time spent in the call they win tenfold. But a step that cannot reuse its buffers must get
new memory, and took 0.6 s longer. A short script had shown this first: a step of 6 ms took 0.38 s after views. So the benchmark's "stall" is the call plus the delay of the next step.
Orbax's default slows the next step in the same way, and a benchmark of the call alone would hide most of its cost.

## Against Orbax

The first figures are from `benchmarks/trainer_jax.py`, with 1 GiB on 2 processes, on a machine of 32 cores whose load was between 40 and 60.
Each is seconds on the slowest process. The row for views is from a second run, in which Orbax's best stall was again 0.30.

| | Call, later mean | Stall, first | Stall, later mean | Stall, later worst | Warm restore | Cold restore |
|---|---|---|---|---|---|---|
| Shardline | 0.092 | 0.095 | 0.089 | 0.106 | 0.64 | 0.73 |
| Shardline, overlapped by a transfer | 0.060 | 0.158 | **0.065** | 0.148 | 0.49 | 0.73 |
| Shardline, overlapped by views | 0.006 | 0.517 | 0.624 | 0.678 | | |
| Orbax | 0.131 | 0.690 | 0.573 | 0.640 | 0.22 | 0.55 |
| Orbax, no compression | 0.085 | 0.506 | 0.504 | 0.594 | 0.37 | 0.67 |
| Orbax, no compression, pinned transfer | 0.191 | 0.367 | **0.295** | 0.421 | 0.24 | 0.67 |

The target was half of Orbax's best stall. We have 0.22 of it with `overlap`, and 0.30 without. **By the call alone we miss it, with 0.7.** On the CPU the transfer is a copy by the
trainer's own cores, and most of it happens within the call. It should not on an accelerator, but that is untested.

**Our restore is slower,** by a factor of 2.2 to 3.5 when warm and of 1.2 to 1.7 when cold, taking each side's best in each of three runs. Orbax reads a local folder, and we read from agents or from six nodes and verify checksums.
Filling the NumPy arrays took about nine tenths of our time, so building the JAX arrays is not the cause. [A later look](attacking-the-adapters.md#why-a-warm-jax-restore-is-slower-than-orbaxs) found the time in the agents.

Three later runs of 9d4990e on 32 idle cores gave these seconds, and the same verdicts.

| | Shardline, overlapped | Orbax at its best |
|---|---|---|
| Later stalls, the mean of each run | 0.084, 0.060, 0.075 | 0.254, 0.253, 0.273 |
| The worst later stall | 0.136 | 0.337 |
| The call alone | 0.065, 0.062, 0.081 | 0.085, 0.092, 0.093 |
| Warm restore | 0.62, 0.58, 0.64 | 0.29, 0.25, 0.32 |
| Cold restore | 0.70, 0.65, 0.68 | 0.42, 0.42, 0.46 |

## Smaller decisions

- **An array is a `DeviceArray`, and not a NumPy array.** With `np.asarray`, each process would pull a whole replica off its device and then keep only its share. Now it is asked for that share alone.
  A skipped save reads nothing, and `stall_limit` holds behind a step that hangs. An overlapped save still transfers whole replicas to the host, since the shares are not known in the call.
- **A scalar may change its form.** `TrainState.create` makes `step` an `int`, and a jitted step makes it an array. Without this rule the plainest program could not restore its own checkpoint.
- **Weak types and uncommitted arrays follow `like`.** A scale that came back strongly typed would turn bfloat16 products into float32. JAX's builders of arrays take no `weak_type`,
  so a small jitted function makes one. An array that came back committed to one device could not be added to a sharded one.
  Following `like` proved wrong for an array that was saved strong. See [the bug](bugs/jax-strong-array-comes-back-weak.md).
- **Orbax's checkpoints are imported by the job itself,** with the eight-line function in docs/jax.md, which the test runs from that page. A command would have had to guess the pytree and a sharding that fits in memory.

## What went wrong

- `is_ready()` on a deleted shard crashes jaxlib 0.10.2. I found that when I removed the transfer to see the test of donation fail, and pytest died instead. The copy now asks `is_deleted()` first.
- Orbax and torchtitan cannot be installed together, since they need different versions of fsspec. `make test-trainers` installs Orbax and Flax without their dependencies, and lists those by hand.
- torchrun takes a script's `--run` for a short form of its own `--run-path`, and stops. The Lightning example has `--name`.

## Can the tests fail?

Each of these changes failed a test: no transfer; a transfer that may alias its source; no copy of NumPy leaves; no check for equal names; no weak types; every array committed; no polling;
replicas not declared; Adam's second moments zeroed; the kill moved to after the save's commit; and in the Lightning example, no optimizer or no wait before a save.
