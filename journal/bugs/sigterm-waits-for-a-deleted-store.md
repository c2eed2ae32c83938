# An agent does not stop for parts of a deleted store (open)

**Who found it.** An independent tester.

**How it shows.** A job and its agent crash, the store's folder is deleted, and the agent starts again. It still ran 40 s after SIGTERM, and by the code it waits for ten minutes. Kill it and delete its memory folder.

**Cause.** An agent [commits the parts that it has found](sigterm-skips-found-parts.md) before it stops. It cannot tell a deleted folder from a mount that will return.

**Why it is open.** Stopping at once would lose a held snapshot in an outage, which is the worse bug.

**Test.** The expected failure in `tests/integration/hosted/test_jobs.py`.
