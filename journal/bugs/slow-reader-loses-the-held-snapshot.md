# A slow reader of a held snapshot got an older step

> **Replaced in part.** A live job now [keeps no arena for a reader](../a-census-of-the-holders.md#readers).

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Step 8 was held while an older snapshot was being committed. A reader that took longer than a step got step 1, or an error in a run with no commit.

**Cause.** The job needs one arena for its commit, one for its held snapshot and one for the next, so `Lending.spare` takes the reader's back. After two such rounds the reader took the latest commit, however old.

**Fix.** A reader that has lost its snapshot waits until the older upload has ended. It then reads a snapshot that is being committed, which cannot be taken back, or else the newest, for which there is now an arena. If it loses that one too, the job commits a snapshot for it.

**What was not built.** To let the reader keep its arena would make the job skip snapshots. To commit at the first loss would let each slow evaluator add commits, and so push others out of `keep_last`.

**Test.** The first two in `tests/simulation/cases/test_unprotected_readers.py`.

**Cost.** Such a reader waits for an upload or two. If the commits fail, it raises at its `timeout` and says why.
