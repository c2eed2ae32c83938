# Memory was counted as free that a kernel without overcommit would refuse

**How it showed.** The review of 9c4015d suspected it. It was not run, since `vm.overcommit_memory` is a setting of the whole machine. The test shows the wrong count, and not the signal.

**Cause.** With `vm.overcommit_memory=2` the kernel charges an arena's pages as they are touched, and sends SIGBUS past `CommitLimit`. By default that limit is half of the memory. Workers and agents looked only at `MemAvailable` and their cgroups.

**Fix.** In that mode `available_bytes` also counts what is left below the limit, less the kernel's two reserves. The checks that exist then raise `StagingError`, or refuse a mirror.

**Test.** `tests/unit/test_strict_overcommit.py`, on a made-up `/proc`.

**Cost.** One more small file is read at each check. Another process can still take the memory between a check and the touch, as it can from a cgroup.
