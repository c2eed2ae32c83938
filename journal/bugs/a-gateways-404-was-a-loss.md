# A gateway's 404 counted as a lost object, and one throttled request failed a save

Found by an independent tester.

**How it showed.** Two plain 404s made a restore raise `DataLossError`, and let `rm --lost` delete an intact step. One `400 ThrottlingException`, as S3 sends for KMS, failed a commit or a restore.

**Cause.** The bucket went by the status, and not by the provider's code.

**Fix.** A read finds an object absent only if the answer has the provider's code for that. Any other 404 from a server that has answered before is tried again, and so is throttling.

**Test.** `test_a_passing_refusal_is_neither_a_loss_nor_a_failure` in `tests/integration/objects/test_storage_errors.py`.

**Cost.** A server that reports a missing object with none of `NoSuchKey`, `NoSuchObject` and `BlobNotFound` cannot be a store. Only MinIO was tried.
