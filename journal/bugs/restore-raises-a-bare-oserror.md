# A restore with one free descriptor raised a bare OSError

**How it showed.** The tester who repeated the check of the promises left a trainer one free descriptor. Its restore raised `OSError`, which is not one of the documented errors (P69).

**Cause.** The window's descriptor took the last free one, and mapping it takes another.

**Fix.** A window that cannot be mapped raises `UnavailableError`, as a descriptor that was dropped already did. Nobody has tried to break this yet.

**Test.** `tests/integration/restore/test_shortages.py::test_a_window_that_cannot_be_mapped_raises_a_documented_error`.
