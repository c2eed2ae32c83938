# `close` trusts an archive that was put back

> **Replaced in part.** `close` no longer trusts its memory of the last copy, but [looks at the archive](../archives-in-doubt.md).

**Who found it.** An independent tester.

**How it showed.** The hosts had archived a job's last commit. The archive's folder was then put back to an earlier backup while the job lived. `close` returned, and the archive lacked that commit. If the job committed once more, the archive caught up.

**Cause.** The agent compares the latest commit with the one that it recalls having copied. Only a job that has saved nothing asks the archive again as it closes.

**Test.** `tests/integration/hosted/test_archive_put_back.py` shows it.

This is open.
