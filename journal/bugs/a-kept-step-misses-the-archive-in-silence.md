# A kept step missed the archive in silence

**How it showed.** An independent tester kept a step for which the archive had no room. No rank warned, and `status` and the metric said that all was well, until `close`.

**Cause.** Only the trouble of the latest commit's copy went into the record, from which ranks, `status` and the metrics take it.

**Fix.** The trouble of an earlier step goes there too, unless the latest has one. It stays until a whole pass over the earlier steps has none. Its first sentence tells the two apart, since the archivist must not put off earlier steps for their own trouble.

**Cost.** One write of the record when the trouble begins, and one when it ends.

**Test.** `test_a_kept_step_that_the_archive_lacks_is_in_the_record_until_it_is_there`.
