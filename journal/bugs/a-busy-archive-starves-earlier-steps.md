# A busy archive never got to its earlier steps

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** With `archive_every=0`, commits outpaced copies, and no kept step was copied before `close`.

**Cause.** The archivist always preferred a latest commit that was due.

**Fix.** After each copy of the latest, one earlier step has a turn, unless a newer commit is awaited. A step that [the archive never had](an-archive-lacks-the-best-step.md) is still not copied.

**Test.** `test_an_earlier_step_gets_its_turn_while_commits_outpace_copies` in `tests/simulation/cases/test_archives.py`.

**Cost.** A commit that nobody awaits may wait for one other copy.
