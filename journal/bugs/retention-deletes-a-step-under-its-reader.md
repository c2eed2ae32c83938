# Retention deletes a step that is being read

> **Replaced in part.** Such a reader now [gets its pin from the leader](../leases.md).

This is open. In a folder or a bucket, retention can delete a step under a reader that may only read, whose restore began while the storage was full, or that is paused for ten minutes. The reader then raises `PinExpiredError`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** A job committed five steps while a reader of step 1 was paused. The reader raised `PinExpiredError`.

**Cause.** A reader that cannot write has no pin, and a silent one's pin expires.

**What is fixed.** A reader of one rank that had joined on full storage never had a pin. [It now has one for each restore that begins when there is room.](one-refusal-leaves-a-reader-behind.md)

**Why the rest stays.** A paused reader looks like a dead one, so a pin that never expired would let every killed reader keep a checkpoint for good. A reader that can neither write nor reach the job leaves no trace, so the job acts just as it would without it. One that does reach the job could ask for a pin, but a write is its only proof of being no stranger. A proof of read access was not built.

**Test.** `test_retention_spares_a_step_that_is_being_read` in `tests/simulation/cases/test_unprotected_readers.py`, as a strict expected failure.
