# A loader with torch's `BatchSampler` was refused on another world size

**Who found it.** An independent tester, on real processes.

**How it showed.** A `StatefulDataLoader` with `batch_sampler=` went from two ranks to four with the same global batch, and the restore raised. No release had this.

**Cause.** [The conversion of a loader's place](resized-loader-repeats-rows.md) looks for a count of rows, and this loader counts only batches.

**Fix.** The loader's note has its batch size too. If the global batch is the same, the count of batches holds as it is. With another global batch the restore is still refused. Converting that count was not tried, since the workers' snapshots depend on it.

**Test.** `test_a_loader_that_counts_batches_goes_on_with_the_same_global_batch` in `tests/trainers/test_resized_loaders.py`.

**Cost.** The note has one more number.
