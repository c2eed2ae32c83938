# Equal values under one key failed the save

An independent tester found this in [an earlier fix](one-key-drops-a-ranks-value.md). No release had it.

**How it showed.** Two ranks held equal dicts under one `Keyed` key, filled in another order, and the save failed. Its reason named our digest, and `shardline show` listed the digests.

**Cause.** The digest was of the packed bytes. A restore on another layout compared ranks' values in the same way.

**Fix.** Both take the digest of a form that equal values share (`state/comparing.py`). It ignores the order of a plain dict and the type of a number. For PyTorch it also ignores where a tensor lies, and opens a pickle with the safe unpickler, since a pickle has its tensors' addresses (`torch/comparing.py`). The reason names the entry, and `show` leaves the digests out.

**Still compared as bytes.** These are a NumPy array, a pickle of over 64 KiB, since that unpickler would stall the save, and a pickle of more than plain values and tensors. If such bytes differ, the save fails and advises `may_differ`.

**Test.** `tests/unit/test_comparing.py`, the last tests in `tests/integration/save/test_keyed.py`, and `test_values_that_differ_only_in_their_order_are_restored_on_another_world_size` in `tests/integration/torch/test_new_splits.py`.

**Cost.** A save of several ranks walks each `Keyed` value again, unless `may_differ` names it. In one run on a loaded machine, that added a sixth to the time of packing a million integers, and doubled it for 100,000 small dicts.
