# FSDP over uneven tensor parallelism could not save or restore

This covers `fsdp_over_uneven_tensor_parallel`, which the review of 9c4015d found.

**How it showed.** A layer of 50,257 rows raised on DP 4 x TP 2, since a rank held another number of rows than its placements seemed to mean.

**Cause.** PyTorch reads a strided placement in two ways. `place` cut as `distribute_tensor` does, and FSDP cuts within each tensor-parallel rank's own rows.

**Fix.** `place_held` takes the reading that the local part's shape fits. On a few layouts one rank's shape fits both, with other rows: 31 among 1 to 299 rows on 15 meshes, all with TP of 4 or more. There it takes FSDP's if FSDP manages a parameter of that mesh, placement and shape in the process, and otherwise refuses the tensor by name.

**Tests.** `tests/integration/torch/test_torch_resuming.py`.

**Cost.** On those few layouts, a tensor that a program gave to `distribute_tensor` with the private `_StridedShard` is now refused. FSDP's parameters are looked up once for each such layout.
