# Copies of a key that differ

`test_copies_of_a_key_may_differ_in_content_and_size` in `tests/integration/save/test_keyed.py` required that different values under one key commit in silence, which is [the bug](../bugs/one-key-drops-a-ranks-value.md).
Its launch now has `may_differ=["loader"]`, and all its checks are as they were. The last test of that file requires the failure without the option.

## The verdict of a second reader

**No.** The old assertions all hold with the option. Without it, the only new outcome is a failed save of copies that differ, which is what is promised of copies. The last test also requires that equal values commit from boxes of different sizes.

## The history checker's jobs

Their state also has copies of one key that differ in size, so every save of five or more ranks failed. They now take the upgrade step, and name that entry in `may_differ`. The state and the checks are as they were.

### The verdict of a second reader

**No.** The option leaves out only the checksums of the entry `keyed`, and all other copies are compared as before. The only new history is one in which these copies, which do differ, commit as the job has asked. Each restored key must still have its own save's stamp and its own place.
The history runs thus never save such a checksum. They also show the cost: a program that ran on the release commits nothing until it takes the upgrade step.
