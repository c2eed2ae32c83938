# A plain value of 1.9 GiB committed, and could not be restored

The review of 9c4015d found this, as `huge_value_cannot_be_restored`.

**How it showed.** A tuple of strings of 1.9 GiB committed, and every restore of it raised `TypeError`.

**Cause.** A restore held a value as one NumPy item, and NumPy has no item of 2 GiB. Padding takes a value there from 1.875 GiB.

**Fix.** A restore holds a value as an array of bytes. Refusing the save would have left the checkpoints that exist unreadable.

**Test.** `tests/integration/restore/test_huge_value.py`.

**Cost.** None. A value of that size which is not a string or a tuple of scalars still raises `TypeError` at its save, before anything is staged.
