# `close` missed a `spare` that came just before it

**Who found it.** An independent tester, on real processes.

**How it showed.** One rank had begun to close. Another spared the last step and closed. The archive had the step without its mark, so a job that went on there retired it.

**Cause.** [A late `keep`](close-misses-a-late-keep.md) made the archivist look at the marks again. A `spare` never did, since a trainer spares most steps only briefly.

**Fix.** Once the job is ending, a change of the spared steps does so too.

**Test.** `tests/unit/test_late_spare.py`.

**Cost.** Such a `close` waits for one more look at the archive.
