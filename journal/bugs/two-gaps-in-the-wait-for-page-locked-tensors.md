# A save did not wait for every page-locked tensor

An independent tester found both gaps by reading. Neither they nor the fix have run on a GPU.

**How it showed.** With the stand-in for CUDA, a save committed a tensor's older values while a `non_blocking` copy to it was still queued.

**Cause.** A tensor within a `PerRank`, a `Keyed` or a tuple is read as the state is walked, which came before the wait. And whether a state has such tensors was remembered by the `id` of each storage, which a new one can take over from a freed one.

**Fix.** The walk waits before it reads the first such tensor. The storages are remembered by weak references.

**Test.** The two tests that begin `test_so_is_one` in `tests/integration/torch/test_torch_device.py`.

**Cost.** Once CUDA is in use, a save asks of each host tensor in a plain value whether it is page-locked. A storage that the program locks in place after a save, and a NumPy view of locked memory, are still not waited for.
