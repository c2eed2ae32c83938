# A reused name that the store had never recorded

In seed 60100904, with no servers, a reader restored while the quota was full, and so [left no trace](../../docs/stores.md) in the run's record. A later job took its name by mistake, was admitted, and committed.
The simulator looked for that commit under the job's own name, and reported that it was known before it was stored. It was stored, under the reused name.

No store can refuse a name that it could not record, or that it has forgotten after 64 later launches. Such a job is an ordinary new launch.
So the slip now draws from the names that the record has ever had, unless 64 launches may have followed. No check has changed, and a job that is admitted under one of those still fails as this seed did. `test_a_reader_that_cannot_write_leaves_its_name_free` shows both kinds of name.

**Second reading.** A reader who did not write the change accepts it, by reading. At first it drew only names that the record still had, and so would have missed a store that forgets too early. That is mended.
