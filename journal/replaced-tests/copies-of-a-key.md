# Copies of a key that differ

`test_copies_of_a_key_may_differ_in_content_and_size` in `tests/integration/save/test_keyed.py` required that different values under one key commit in silence, which is [the bug](../bugs/one-key-drops-a-ranks-value.md).
Its launch now has `may_differ=["loader"]`, and all its checks are as they were. The last test of that file requires the failure without the option.
