# JAX drops some gained entries

An independent tester of the clients found it. It is **open**. A warning names what is dropped.

**How to repeat it.** Commit a pytree with a list of three items, and restore it into a `like` whose list has one. Plain arrays in a dict's list come back as three. These come back as one, in two runs of two:

- a list of typed keys, such as `{"streams": [jax.random.key(i) for i in range(3)]}`;
- a list that is the whole pytree.

The tester saw three more cases once each. A gained entry is dropped if no other leaf has its mesh. So is a gained Optax state, for which docs/state.md promises an error. And an `unreduced` array cannot be restored into a `like` that is not unreduced, nor the reverse, which raises.

**Cause.** In `jax/tree.py`, `_note_of` gives a key no place, so `Grown.can_make_leaf` cannot make one. `Grown.__init__` walks the root with `_node`, as a node whose keys are fixed.

**Likely fix.** A key's note has its place beside its dtype, from which `_blank` makes a struct. A root that is a plain list or tuple is walked like any other.

**Test.** `test_any_list_gets_the_items_that_it_had_gained` in `tests/trainers/test_jax_leaves.py` is expected to fail for both lists.
