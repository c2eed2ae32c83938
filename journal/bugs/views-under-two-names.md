# Targets that shared memory got each other's values

This covers `views_under_two_names`, `aliased_arrays_differ_after_first_mib` and `expanded_tensor_gets_one_row`, which the review of 9c4015d found.

**How it showed.** A restore into `a` and `a.T`, into an expanded tensor, or into one array under two names whose saved values began alike returned with wrong values.

**Cause.** Only targets with the same address, shape and strides were compared, and only in their first MiB.

**Fix.** `Aliases` finds every target that may overlap another or itself, on the host or on a device. It keeps a CRC-32 of each part that is written there, and reads each part back at the end. A part that was overwritten with other bytes refuses the restore. Tied weights with equal values restore as before. `DeviceArray.location` tells where a device's array lies.

**Tests.** `tests/integration/restore/test_shared_memory.py`.

**Cost.** Each name of a tied tensor is written through NumPy instead of the C loop, and is hashed twice. That takes about one to two seconds for each GiB and name, and no second copy in memory. More than 64 interleaved views of one buffer are all checked in this way, even if none overlap.
