# `close` missed a `keep` that came just before it

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** One rank had closed. Another kept a step and closed. The archive lacked the step, and nothing warned.

**Cause.** The agent took its view for fresh once that showed a closing worker, which it had done since the first rank's `close`.

**Fix.** The agent asks the leader whether anything is owed. For a step that [the archive never had](an-archive-lacks-the-best-step.md), the result is only a warning.

**Test.** `test_a_closing_host_waits_for_a_keep_that_its_view_does_not_show_yet` in `tests/simulation/cases/test_archives.py`.

**Cost.** Each closing rank makes a request, and one more each second while it waits. Combiners carry them.
