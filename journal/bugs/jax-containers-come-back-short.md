# JAX tuples and defaultdicts came back short

This covers `jax_containers_come_back_short`, which the review of 9c4015d found.

**How it showed.** A tuple that had grown, or a `defaultdict` that had gained keys, lost those entries with no warning.

**Cause.** The adapter looked for lost entries only under `None`, lists and empty dicts.

**Fix.** A shorter tuple is warned of like a list, also at the root. A `defaultdict` that lacks a saved key is refused, as in the other Checkpointers.

**Tests.** `tests/trainers/test_jax_restoring.py`.

**Cost.** None.
