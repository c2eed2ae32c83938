# Two cases that met new rules

| Test | What had changed | Now |
|---|---|---|
| `test_an_import_that_fails_ends_no_adopted_snapshot` | `close` waits for the commit of the snapshot that the job has resumed from. So the import met a job that was still closing and fenced it, and the checker knows nothing of this import. | The import begins once that job has closed, as it did before. The assertions are the same. |
| The planted bug `agents-time-a-snapshot-out` | An agent that lets a snapshot go keeps its files, so the planted timer alone loses nothing. | The plant also removes the files, and the same case catches it. |
