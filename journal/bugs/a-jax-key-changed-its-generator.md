# A typed JAX key came back as another generator's

An independent tester of the clients saw it in one run with no control, and an earlier tester had seen it too.

**How it showed.** Commit `{"k": jax.random.key(1, impl="rbg")}`, and restore it into a `like` whose key has `impl="unsafe_rbg"`. The result has the saved integers and the other generator, so it draws other numbers. No `cast` is needed, and nothing warns.

**Cause.** A key is stored as its integers, and both generators have four. `_note_of` in `jax/tree.py` noted no key's dtype.

**Fix.** The key's note names its dtype, and a restore into another is refused without `cast`. A step of an earlier release has no such note, so it is restored as before.

**Test.** `test_a_key_gets_another_generator_only_with_cast` in `tests/trainers/test_jax_leaves.py`.
