# Copies of a key that differ

`test_copies_of_a_key_may_differ_in_content_and_size` in `tests/integration/save/test_keyed.py` required that different values under one key commit in silence, which is [the bug](../bugs/one-key-drops-a-ranks-value.md).
Its launch now has `may_differ=["loader"]`, and all its checks are as they were. The last test of that file requires the failure without the option.

## The verdict of a second reader

**No.** The old assertions all hold with the option. Without it, the only new outcome is a failed save of copies that differ, which is what is promised of copies. The last test also requires that equal values commit from boxes of different sizes.
