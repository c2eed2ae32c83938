# Equal copies are refused for the padding of their items

This covers `equal_copies_refused_for_padding`, which the review of 9c4015d found. **It is open.**

**How it shows.** Ranks hold equal arrays of an aligned structured dtype or of `np.longdouble`, made with `np.empty`. Every save fails, and says that the copies differ. No wrong value is saved.

**Cause.** Fingerprints are taken of whole items, padding included.

**Why it is open.** Agents hash undeclared copies from the arena, and know nothing of dtypes. To clear the padding in the local copy would be simple, but a restore would no longer be byte for byte.
It would also wipe the other fields of an array that is restored through a view of some fields, since those count as padding.
To avoid the failure, make such arrays with `np.zeros`, or name them in `may_differ`.

**Test.** `test_copies_that_differ_only_in_their_padding_are_saved` in `tests/integration/restore/test_nothing_in_silence.py` is expected to fail.
