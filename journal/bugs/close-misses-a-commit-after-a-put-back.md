# `close` returned although the archive lacked the last commit

> **Replaced in part.** `close` no longer trusts its memory of the last copy, but [looks at the archive](../archives-in-doubt.md).

**Who found it.** A developer, when the control of another test failed in 2 runs of 12.

**How it showed.** A job with an archive committed step 1, which was archived. Its folder was put back to before that commit, and the job committed step 3. `close` returned, and the archive had only step 1. If two steps were lost in place of one, `close` raised. On real processes, commit 2221d449 archived step 3 in both cases, so this is a regression. With a backup from after the job's first commit, it showed in 2 runs of 32.

**Cause.** A store that is put back gives its serials out again. The agent's `Archiver` remembers only the serial that it has archived last, and `has_latest` compares that with the latest commit's. If they are equal, it makes no copy and reports no trouble. A later commit has another serial, so the gap lasts only if this one is the job's last.

**Fix.** The leader and the agents name checkpoints by their identities, which are never given out again. To forget the serial at each change of the leader would have made `close` depend on the archive when that has the step already. A field of `ReportArchive` has a new name, within a protocol version that no release has.

**Test.** `test_close_raises_if_the_archive_lacks_the_last_commit_after_a_put_back` in `tests/integration/hosted/test_gaps_in_copies.py`.
