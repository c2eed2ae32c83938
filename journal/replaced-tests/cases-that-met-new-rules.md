# Cases that met new rules

| Test | What had changed | Now |
|---|---|---|
| `test_an_import_that_fails_ends_no_adopted_snapshot` | `close` waits for the commit of the snapshot that the job has resumed from. So the import met a job that was still closing and fenced it, and the checker knows nothing of this import. | The import begins once that job has closed, as it did before. The assertions are the same. |
| The planted bug `agents-time-a-snapshot-out` | An agent that lets a snapshot go keeps its files, so the planted timer alone loses nothing. | The plant also removes the files, and the same case catches it. |
| `test_a_reader_that_takes_a_live_job_for_failing_does_not_have_each_snapshot_committed[0]` | Its three seeds all drew the same order of two messages, and it needs the other one too. Of ten seeds, six draw that order now, and five did before. | It keeps the three seeds and goes on, to ten at most, until it has met that order. Each run has the same assertions. |

A second reader accepted all three. No case now has an import that fails beside a job that is still closing.
