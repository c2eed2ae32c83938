# Equal copies were refused for the padding of their items

This covers `equal_copies_refused_for_padding`, which the review of 9c4015d found.

**How it showed.** Ranks held equal arrays of an aligned structured dtype or of `np.longdouble`, made with `np.empty`. Every save failed, and said that the copies differ. No wrong value was saved.

**Cause.** Fingerprints were taken of whole items, padding included.

**Fix.** If such an array has bytes in its padding, the worker hashes a copy of what it has staged, in which those are zero (`worker/padding.py`), and the agent keeps that fingerprint. What is stored is still one rank's bytes, padding and all.
The gaps in a view of some fields are no padding, since a restore writes them.

A declared replica is hashed again without its padding, whole and in the parts that it checks. Its agent still hashes the staged part as it is, so the worker puts the difference into its balance.

**Large arrays.** Those of over 64 MiB were at first left alone. Now only a part of a tensor that declares no replicas is, since that is seldom a copy. If it is one, give its `Shard` the number of `replicas`.
For a whole array of 512 MiB, the stall rose from about 50 ms to 180 if its padding is zero. Otherwise it took 580 to 1,020 ms, and memory for one copy.

**Tests.** The last six in `tests/integration/restore/test_nothing_in_silence.py`. `test_copies_that_differ_only_in_their_padding_are_saved` and `test_declared_replicas_that_differ_only_in_their_padding_are_saved` were the expected failures, and so was the last.

**Cost.** In a job of several ranks, a save copies and reads each such array once more before it returns. No message has changed.

A tester of this fix found that it refused equal copies if one rank's was a single field of a structured array, because that rank kept the padding in its hash. Now only a view of several fields does. `test_a_copy_that_is_one_field_of_a_table_equals_one_of_its_own` in `tests/integration/restore/test_nothing_in_silence.py` shows it.
