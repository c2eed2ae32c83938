# Under JAX, a tuple of two Keyed values with one key is refused

A tester of the clients found this. Commit 9c4015d saved it. **The refusal is open.**

**How it shows.** The save says that two entries have one name.

**Cause.** [A list or tuple of Keyed goes by its keys](jax-list-of-keyed-goes-by-position.md), as in the other Checkpointers, and no longer by positions.

**Why it is open.** One rank could fall back on positions when it has a key twice. But in a pair of a data-parallel and a tensor-parallel index, the other ranks would go by keys, and overwrite each other in silence. Now that job is refused. Use a dict of the two, with the keys 0 and 1 to read an older checkpoint.

**What was fixed.** Reading such a pair from an older checkpoint gave a key the value from the last position that had it, which was a wrong answer. Its own position now comes first.

**Tests.** In `tests/trainers/test_jax_restoring.py`, `test_a_key_that_an_older_version_saved_at_two_positions_gets_its_own_position_s_value`. The test after it is expected to fail.
