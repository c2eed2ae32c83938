# An overlapped save committed a later write through NumPy or `.data`

> **Replaced in part.** On a device the copy now [reads a clone](../overlap-without-guesses.md#on-a-device), which no later write can change.

The review of 9c4015d listed this as inherent. **It is fixed on the host, and [open on devices](changes-that-no-call-shows.md).**

**How it showed.** A program changed a few items of a parameter before the copy had ended. The save committed the new values.

**Cause.** Such a write raises no version, and the sample has only 16 items. We had held that to protect the pages would make system calls fail. Since Linux 6.7 that is not so: with the asynchronous mode of `userfaultfd`, a write only clears a mark.

**Fix.** The call marks the pages that lie wholly within a watched tensor, and copies the tensor's two ends, or all of it up to 16 KiB. The copy then fails the save by name if a mark is gone or an end differs (`worker/written.py`, `worker/taking.py`).
Left to the sample are shared memory and shared mappings of files, views with gaps, whose pages hold other items too, tensors beyond the 4,096 largest, pages that an earlier copy is still watching, and all pages where the system call is missing or forbidden. The NumPy Checkpointer watches nothing, as before.

**What a tester of this fix found.** Beside a busy Python thread a save took half a minute, since each system call gave up the GIL. The calls now keep it.
A file's page lost its mark when the kernel took it back, which failed sound saves. Now only the process's own pages count. The kernel does that only to huge pages, so `test_a_file_s_page_that_has_lost_its_mark_is_not_taken_for_written` takes the marks off by hand.
Another process's write to shared memory was never seen, and that stays open. The kept error of a refused save held its pages, so later saves were not watched. The next call now lets go of them.

**Tests.** `tests/integration/torch/test_unversioned_writes.py`, and `test_an_overlapped_save_does_not_commit_a_later_write_through_numpy` in `test_unseen_changes.py`, which was the expected failure.

**Cost.** For 300 tensors of 1 GB in all, on ordinary pages and a loaded machine, the call takes about 18 ms more, where copying them takes 75 ms. The copy's thread then needs about 60 ms to read the marks and take them off, and the trainer's Python code waits for that too.
At 2.44 GB a worker, a snapshot costs the trainer 129 ms in place of 10, so [a job on the CPU loses 606 s a day in place of 80](../lost-time.md#after-the-fixes).
For 14,400 tensors of 20 kB the call takes longer than a copy would. Tensors on devices cost nothing. A write that leaves the values as they were now fails the save, as one that raises the version always did. So does an `mlock` of the tensor during the copy.
