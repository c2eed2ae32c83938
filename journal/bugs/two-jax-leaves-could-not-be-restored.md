# Two kinds of JAX leaves could not be restored

An independent tester found both. The step committed, and every restart raised.

**How it showed.** A replicated array on a mesh that leaves a process out, as a pipeline's stage has, raised a bare `KeyError` on that process. A weakly typed scalar on one device raised "incompatible devices" under `jax.set_mesh`.

**Cause.** For a replicated array, JAX asks for a part even in a process that has no device in its mesh. And the computation that makes a leaf weak ran on the program's mesh.

**Fix.** Such a process builds the array from no parts, and that computation runs with no mesh set.

**Test.** `test_leaves_that_not_all_processes_share` in `tests/trainers/test_jax.py`, and `test_a_weak_scalar_of_one_device_comes_back_under_a_mesh` in `tests/trainers/test_jax_places.py`.

**Cost.** There is none.
