# The simulator owed a restart a snapshot that had been replaced

> **Replaced.** Both losses were later judged to be [a bug](../bugs/fence-ends-the-held-snapshot.md), and now [a fence ends no snapshot](../fences-end-no-snapshot.md).

Seed 56001343 broke the fifth promise. A read-only launch had restored held step 9 of a live job. That job then held step 11, and so dropped step 9.
The reader's processes opened a second Checkpointer and saved step 10, which fenced the job, and then failed on full disks. The restart got the last commit.

[The limits](../../docs/limits.md#snapshots) allow both losses: step 9 went since a later snapshot was held, and step 11 since a newer launch saved without having restored it.
The check was wrong to count step 9 as adopted, since a job keeps a snapshot only for a launch that may save.

The new excuse holds only for an adopted snapshot that none but read-only launches have restored, and only if a rank had heard a later one to be held before the fence. For a snapshot that was only staged, a later staged one counts too.
`test_ended_adoptions.py` tells the story with and without the later snapshot. The old check fails the first, and the second must still get the adopted step.

**Second reader: accepted,** from the trace and the limits. Step 11 was held two seconds before the fence, and the excuse is no wider than that story.

## An import ends an adoption too

In seed 56002834 a job had adopted a snapshot, whose commit waited on full disks. An import then took the run over, and was interrupted. The restart got the last commit.

An import is a newer launch that saves without having restored, so that is within the limits. The check ended adoptions for such a job, but passed over imports, whose tokens it does not know. It now ends them when an import becomes the run's writer.
`test_an_import_ends_an_adopted_snapshot_even_if_it_fails` fails with the old check, and without the import it must still get the adopted step. The manual now advises a `flush` before an import.

**Second reader: accepted.** The check now treats an import as it already treated any newer launch that saves. The price is real, though: an import that fails still costs the run its held snapshot.
