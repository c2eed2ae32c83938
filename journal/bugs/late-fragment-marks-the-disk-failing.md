# A late fragment marked a healthy disk as failing

**How it showed.** A fragment's `fsync` ended after its save's commit. `status` then said that the disk "refuses writes (None)" (`late_fragment_marks_the_disk_failing`). The review of 9c4015d found it.

**Cause.** The refusal is an `AuthenticationError`, and so an `OSError`, which `_disk_errors` took for the disk's.

**Fix.** `_disk_errors` lets our own errors pass.

**Test.** `test_a_fragment_that_outlasts_its_commit_is_no_fault_of_the_disk` in `tests/unit/test_ailing_disk.py`.

**Cost.** None.
