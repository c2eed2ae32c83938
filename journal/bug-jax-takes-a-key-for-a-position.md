# JAX gave an unsaved key the value of another

A tester of the fixes to programs suspected this, and its test confirmed it.

**How it showed.** With the keys "1.5" and "2.7" saved in a list of `Keyed`, a restore gave the key "5" a value.

**Cause.** The reader of older lists, whose names have a position before the key, took these keys for such names.

**Fix.** An older list must have the position 0, and a list whose keys look like positions is now saved with a mark that rules them out.

**Test.** `tests/trainers/test_jax_restoring.py::test_keys_that_begin_with_a_number_are_not_taken_for_positions`.

**Cost.** Such a list has one more small value. The NumPy and PyTorch Checkpointers save no mark, so JAX can still misread their list if all its keys look like that, one begins with "0.", and it asks for none of them. **That part is open,** and a test that is expected to fail shows it. For that, `tests/trainers/conftest.py` now lets through a strict expected failure that has run and raised the error that it names. Any skip still fails.
