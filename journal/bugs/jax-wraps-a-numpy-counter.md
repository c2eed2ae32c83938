# A JAX restore cut a number to 32 bits

This covers `jax_wraps_a_numpy_counter`, which the review of 9c4015d found.

**How it showed.** An `np.int64` of 5,000,000,000 came back as 705,032,704 in a leaf from `eval_shape`.

**Cause.** JAX takes int64 for int32, so the test of the dtype passed, and the conversion wrapped.

**Fix.** A scalar is converted only if that keeps its value. A Python float may still be rounded, and so may a NumPy float under `cast`, but not to infinity.

**Tests.** `tests/trainers/test_jax_restoring.py`.

**Cost.** None.
