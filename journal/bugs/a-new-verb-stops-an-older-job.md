# A verb of the new release stopped a job of the old one

**Who found it.** An independent tester, on real processes.

**How it showed.** A job of 2221d449 ran in a folder. The new `verify` or `copy` exited with 0. The job's next snapshot failed with "has format 7", and its held snapshot was lost.

**Cause.** The verb's pin is a record, and [every record gets the new format](an-upgraded-folder-keeps-its-format.md). A leader of another protocol version counted as no leader, so `keep` and `import` did the same.

**Fix.** A verb that only reads writes nothing to a run of an older format. If such a run has an open launch, and its leader's port answers in another version, verbs may not change it and read-only launches are refused.

Writing the old format instead would lose fields that only the old release has. Refusing for any open launch would bar `rm` and `rewind` for good after a job that was killed.

**What is left.** A verb that changes the run, or a reader, still raises the format if it cannot reach the old job. So does a new job, which takes the run over.

**Later.** A tester found that `export` had never been among those verbs, since it reads through a Checkpointer. So an export before an upgrade closed the way back, and one from a running job's archive ended its archiving. Now any reader of one rank leaves an older format alone until it calls `keep`. A reader of several ranks still writes, since without a shared launch its ranks could get different steps, and could keep none. The changelog says to upgrade the job first.

**Test.** `tests/integration/hosted/test_mixed_releases.py`.

**Cost.** Until a run has the new format, retention can delete a step under `verify`, `export` or `copy`, which then fail.
