# A watch that has yet to close

`test_the_tensor_that_changed_is_named_whatever_its_strides` failed once in a whole run of CI. Its third save committed, though the test had changed a tensor after the call.

A save whose copy fails gets its outcome a moment before its watch is closed. A save that follows in that moment cannot watch the same pages, so it copies them before it returns, and rightly commits. With a pause of 0.2 s before the close, that happened at once, and the checkpoint had the values from before the change. A page that the kernel is moving has the same effect. The failed run's own bytes were not kept.

The promise is that the checkpoint has the state as it was at the call, or that the save fails. About twenty tests demand the second, which needs the array to be watched. They now begin their watch with `SettledWatch`, which tries for half a second until every array is watched. Their assertions are unchanged, and the test passes with the pause.

**Second reading.** A reader who did not write the change accepts it. No assertion changed, and an array that can never be watched still fails its test. `Copy.begin` copies every unwatched box before the call returns, so the cause fits the source, though the reader did not reproduce it. `test_torch_kept.py` and the two changed unit files passed once.
One rare failure is not mended: `test_only_quiet_pages_within_a_range_are_made_huge` would count the pages that a retry's `close` asks for too.
