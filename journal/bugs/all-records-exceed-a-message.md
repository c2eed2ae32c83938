# Records of over 256 MiB in all stopped `recover` and a node's catching up

Suspected by a tester of the operator's tools, from reading, and shown in the simulator. The limit was scaled down for that, and the true size was not run.

**How it showed.** `recover` failed with "a message is too large", and an emptied node never got the store's record.

**Cause.** All of a node's record copies travelled in one message, in both directions.

**Fix.** They go in batches of 64 MiB. The store's record is still written last. When they are read, each batch has a digest of all versions, so a node whose copies change meanwhile fails the call. The leader keeps equal copies of different nodes only once.

**Test.** `test_records_that_together_exceed_a_message_reach` in `tests/simulation/cases/test_operating_in_trouble.py`.

**Cost.** Protocol: `GetRecordCopies` gains `batch`, and `RecordCopies` gains `batches` and `digest`. An older leader would read only the first batch.
