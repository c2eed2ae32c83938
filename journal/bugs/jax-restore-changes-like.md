# A JAX restore wrote into `like`

This covers `jax_restore_changes_like`, which a tester of the clients found.

**How it showed.** After two restores with one `like`, the first result had the second step's `PerRank` array.

**Cause.** A `PerRank` leaf was copied shallowly, and its array was then filled in place.

**Fix.** The restore fills a `PerRank` without its old value, and deep copies of Shards and of mappings that JAX takes for leaves.

**Tests.** `tests/trainers/test_jax_restoring.py`.

**Cost.** None.
