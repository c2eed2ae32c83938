# FSDP over uneven tensor parallelism could not save or restore

This covers `fsdp_over_uneven_tensor_parallel`, which the review of 9c4015d found.

**How it showed.** A layer of 50,257 rows raised on DP 4 x TP 2, since a rank held another number of rows than its placements seemed to mean.

**Cause.** PyTorch reads a strided placement in two ways. `place` cut as `distribute_tensor` does, and FSDP cuts within each tensor-parallel rank's own rows.

**Fix.** `place_held` takes FSDP's reading, which is also that of `redistribute`, unless the local part's shape shows the other.

**Tests.** `tests/integration/torch/test_torch_resuming.py`.

**Cost.** On a few layouts one rank's shape fits both readings, with other rows. Among 1 to 299 rows on 15 meshes there were 31, all with TP of 4 or more. There a tensor that a program gave to `distribute_tensor` with the private `_StridedShard` is now taken for FSDP's.
