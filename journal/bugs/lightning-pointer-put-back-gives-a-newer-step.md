# A pointer that was put back gave a newer step

An independent tester found this.

**How it showed.** A copy of `last.ckpt` that was copied back loaded the newer weights, in silence.

**Cause.** The table always overruled a pointer at its own path, since a crash could leave the pointer behind it.

**Fix.** A save replaces its own pointer before it begins, and the table notes one that it could not replace. So an older pointer was put there from outside, and decides, with a warning. If its step is gone, its path raises, and "last" warns and gives the last save. Times of files were no option, since `mv` and `cp -p` keep them.

**Test.** `a_pointer_that_is_put_back_names_its_step` and the case after it in `tests/trainers/test_lightning_paths.py`.

**Cost.** A stale folder on a host that rank 0 returns to counts as put back, as it would with files. If the next save to the path is lost, the path gives the last committed one, and not the one that was put back.
