# Lightning repeated or skipped rows under another accumulation

An independent tester found this by keeping the global batch with `accumulate_grad_batches` on another number of ranks.

**How it showed.** After rows 0 to 15, one rank went on at row 8. In the other direction the job went on at row 32. Nothing warned.

**Cause.** A resume skipped as many batches as the saved job had trained on, though a batch now had other rows.

**Fix.** A checkpoint notes the rows that all ranks take at once, and the accumulation. If those have changed and their product has not, the count is converted by way of the optimizer's steps.

**Test.** `test_another_accumulation_may_keep_the_global_batch` in `tests/trainers/test_lightning_meshes.py`.

**Cost.** There is none. An earlier release's step lacks the two numbers, and resumes as before.

**What is left.** The same tester found that another world size drops the state of a `StatefulDataLoader`'s stream, and skips only the epoch's batches. That is wrong for a stream that goes on from epoch to epoch. To load the state, as a file does, is wrong for one that counts each rank's rows. Both have equal states on all ranks, and we found nothing in a step that tells them apart. The same file has a test that is expected to fail.
