# A second kept step cannot make way in the archive

An independent tester of the operator's tools found it, in two runs of two. It is **open**.

**How to repeat it.** Each job has an `archive` and `keep_last=10`.

1. Commit 1000 and 2000. Run `keep run 2000` and `rewind run 1000`, and commit 2000 again. The kept step is now -2000 in both stores.
2. Release and remove -2000 in the store only. The archive keeps it in doubt.
3. Run `keep run 2000`, commit 2500, run `rewind run 1000 --overwrite`, and commit 2000 a third time.

The second kept step becomes -2000 in the store, and stays 2000 in the archive. The archive refuses the job's step 2000, and `close` raises `NotSavedError`. That advises `keep --undo` of step 2000, which the store does not keep. Both numbers then name other bytes in the archive than in the store. All is well if the first -2000 is removed from the archive too.

**Cause.** `follow` in `format/renumbering.py` gives up if the source's new number is taken here.

**Likely fix.** Whatever has that number, and is no longer in the source, first moves on to `free_number`. `catalog/forks.py` calls `follow` too, and its merge must give the same result in either order.

**Test.** An expected failure in `tests/unit/test_kept_after_a_rewind.py`.
