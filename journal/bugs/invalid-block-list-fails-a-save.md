# Azure's `InvalidBlockList` failed a save

**How it showed.** A tester found it by reading. If an earlier try at an object ends late, Azure drops the blocks of the next try, and refuses that with status 400.

**Cause.** That status counted as lasting.

**Fix.** This code counts as passing, as S3's `InvalidPart` does, so the upload begins again.

**Test.** `test_a_passing_refusal_is_neither_a_loss_nor_a_failure` in `tests/integration/objects/test_storage_errors.py`, where a proxy gives that answer. It was not tried on Azure.

**Cost.** None.
