# JAX gave an unsaved key the value of another

A tester of the fixes to programs suspected this, and its test confirmed it.

**How it showed.** With the keys "1.5" and "2.7" saved in a list of `Keyed`, a restore gave the key "5" a value.

**Cause.** The reader of older lists, whose names have a position before the key, took these keys for such names.

**Fix.** An older list must have the position 0, and every Checkpointer saves a mark beside a key that begins with "0.", which rules positions out. At first only JAX's did.

**Tests.** In `tests/trainers/test_jax_restoring.py`, `test_keys_that_begin_with_a_number_are_not_taken_for_positions` and `test_such_keys_are_not_taken_for_positions_if_another_checkpointer_has_saved_them`.
The second now saves with the NumPy Checkpointer itself. It used to imitate that one's names, and that body is kept, unchanged, as the expected failure below.

**What stays open, and why no fix is possible.** In commit 9c4015d, the NumPy Checkpointer stored the keys "0.5" and "1.7" under the same names and in the same bytes as JAX stored the keys "5" and "7". A restore of the key "5" must succeed from the second checkpoint, and cannot tell the first from it. We checked this by saving both with that commit: the layouts, fingerprints and bytes that the workers handed over were equal.
It is wrong only if the program asks for a key that it never saved, and for none that it did. `test_such_keys_are_not_taken_for_positions_if_an_earlier_version_has_saved_them` shows it.
For that, `tests/trainers/conftest.py` lets through a strict expected failure that has run and raised the error that it names. Any skip still fails.

**Cost.** Such a list has one more small value.
