# Two expected failures that changed as their bugs were fixed

- `test_such_a_restart_does_so_whatever_its_constructor_has_found` made every check of the archive fail, but only the constructor made one. `close` now makes one too, so the fault ends with the constructor. The assertion is the same.
- `test_they_can_keep_a_step` stood for two faults of a reader of several ranks. It now also asserts that `keep` is refused while the disk is full. The fault that is left has an expected failure of its own, `test_they_see_a_held_snapshot`.

## The verdict of a second reader

**Yes for both as they were written, and no now.**

- If the archive answers neither check, `close` warns and returns, and the archive lacks the job's last step. The old test failed on that, and the new one never met it. That case is back as an expected failure, so a part of the bug is open.
- The reader now restored before its `keep`, so a `keep` that works only after a restore would have passed. The old call and its assertion now come first, and pass.
