# A strong JAX array came back weakly typed

An independent tester found this.

**How it showed.** A learned scale began as `jnp.array(1.0)` and was strong after one step. The resumed job multiplied in bfloat16, and its losses differed.

**Cause.** The weak type came from `like` alone. The stored tree was also not made again when only a weak type changed.

**Fix.** An array that the tree notes as strong stays strong, and the tree follows such changes. A note of a weak type does not overrule a strong `like`, since earlier releases stored stale ones.

**Tests.** `test_a_weak_scalar_that_has_turned_strong_comes_back_strong`.

**Cost.** Each save reads one more attribute of each array.
