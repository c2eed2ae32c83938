# Retention deletes a step that is being read

This is open. In a folder or a bucket, retention can delete a step under a reader that may only read, that began while the storage was full, or that is paused for ten minutes, and the reader then raises `PinExpiredError`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** A job committed five steps while a reader of step 1 was paused. The reader raised `PinExpiredError`.

**Cause.** A reader that cannot write has no pin, and a silent one's pin expires.

**Test.** `test_retention_spares_a_step_that_is_being_read` in `tests/simulation/cases/test_unprotected_readers.py`, as a strict expected failure.
