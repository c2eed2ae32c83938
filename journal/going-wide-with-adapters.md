# Going wide with JAX and the DCP backend

With 1 GiB in 900 tensors, `benchmarks/speed/interfaces.py` showed a snapshot through JAX taking twice as long as through NumPy, and the DCP backend's `async_save` three times. Their restores took two to three times as long.

## JAX

- **A save** built a Shard and a box for each leaf at every call. The boxes are now kept while a leaf's sharding, shape and dtype stay, as under PyTorch.
- **A restore** filled arrays from `np.zeros`, which JAX copied, since it takes memory as it is only if that is aligned to 64 bytes. They are now aligned. On the CPU the first step cannot donate such an array, and so takes new memory once. An accelerator gains nothing by this.
- Full garbage collections took a tenth of a restore, and are now held off.

Two things failed. `addressable_data` in place of `addressable_shards` saves 1 µs a leaf, which the profiler had shown as 20. `make_array_from_callback` takes 26 µs where `device_put` takes 79, but an array in `pinned_host` memory came back with another type.

## The DCP backend

`async_save` must copy the state before DCP has planned, so it cannot stage into the arena. Most of our share was faulting in new pages for that copy. The copy now goes into regions of huge pages, which the next save uses again. Between saves they are marked with `MADV_FREE`, so the kernel counts them as available and takes them when it needs them. Simply keeping them would have cost a host one more copy of its state for good.

Over half of the profiled call is DCP's own logging, once for each key at the top of the state. The benchmark's flat state has 900 of those, and a trainer's has a few.
