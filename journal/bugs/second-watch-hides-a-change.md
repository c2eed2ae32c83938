# A second overlapped call hid a change from the first

An independent tester found this.

**How it showed.** During an overlapped save of step 10, the program freed a tensor's storage, took it again, wrote step 11 there and took an overlapped snapshot. Step 10 committed with the values of step 11.

**Cause.** The kernel forgets a watch when its memory is unmapped. The allocator gave the same addresses again, the second watch marked them, and the first took those marks for its own.

**Fix.** A process marks no address that one of its open watches has. The second call copies such arrays at once, as it always did where the kernel still knew of the first watch.

**Test.** `test_a_second_watch_does_not_hide_new_memory_at_the_first_one_s_addresses` in `tests/integration/torch/test_unversioned_writes.py`.

**Cost.** There is none.
