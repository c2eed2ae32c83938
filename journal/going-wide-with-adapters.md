# Going wide with JAX and the DCP backend

With 1 GiB in 900 tensors, `benchmarks/speed/interfaces.py` showed a snapshot through JAX taking twice as long as through NumPy, and the DCP backend's `async_save` three times. Their restores took two to three times as long.

These are three alternating runs on 32 idle cores, in ms. "After" has the changes to the core too, and the changes below were not timed one by one.

| | Snapshot or `async_save`, before | After | Restore, before | After |
|---|---|---|---|---|
| NumPy | 76, 91, 82 | 98, 91, 100 | 353, 419, 346 | 328, 320, 318 |
| JAX | 173, 175, 206 | 131, 160, 154 | 628, 632, 635 | 562, 714, 674 |
| DCP backend | 232, 388, 252 | 249, 199, 244 | 955, 1,205, 860 | 756, 794, 867 |

**The gaps remain.** JAX's snapshot has gained 12%, and DCP's restore about as much. JAX's restore and DCP's save are within the noise. On three busy cores with 512 MiB, the medians went from 153 to 115 for JAX's snapshot, from 539 to 462 for its restore, and from 296 to 230 for DCP's save.
NumPy's snapshot was slower afterwards in these runs, but not on the busy machine. The cause was not found.

## JAX

- **A save** built a Shard and a box for each leaf at every call. The boxes are now kept while a leaf's sharding, shape and dtype stay, as under PyTorch.
- **A restore** filled arrays from `np.zeros`, which JAX copied, since it takes memory as it is only if that is aligned to 64 bytes. They are now aligned. On the CPU the first step cannot donate such an array, and so takes new memory once. An accelerator gains nothing by this.
- Full garbage collections took a tenth of a restore, and are now held off.

Two things failed. `addressable_data` in place of `addressable_shards` saves 1 µs a leaf, which the profiler had shown as 20. `make_array_from_callback` takes 26 µs where `device_put` takes 79, but an array in `pinned_host` memory came back with another type.
With `overlap`, `device_put` takes 45 µs for each shard in the call. One jitted transfer of all leaves took 7 ms in place of 40, but on an accelerator the next step would queue behind it, so it is not used.

## The DCP backend

`async_save` must copy the state before DCP has planned, so it cannot stage into the arena. Most of our share was faulting in new pages for that copy. The copy now goes into regions of huge pages, which the next save uses again. Between saves they are marked with `MADV_FREE`, so the kernel counts them as available and takes them when it needs them. Simply keeping them would have cost a host one more copy of its state for good.

Both adapters now copy large runs with the C loop, which took 82 ms for 512 MiB where torch took 108. A load no longer asks DCP for the boxes of plain tensors.

Over half of the profiled call is DCP's own logging, once for each key at the top of the state. The benchmark's flat state has 900 of those, and a trainer's has a few.
