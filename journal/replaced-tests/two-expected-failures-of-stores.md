# Two expected failures that changed as their bugs were fixed

- `test_such_a_restart_does_so_whatever_its_constructor_has_found` made every check of the archive fail, but only the constructor made one. `close` now makes one too, so the fault ends with the constructor. The assertion is the same.
- `test_they_can_keep_a_step` stood for two faults of a reader of several ranks. It now also asserts that `keep` is refused while the disk is full. The fault that is left has an expected failure of its own, `test_they_see_a_held_snapshot`.
