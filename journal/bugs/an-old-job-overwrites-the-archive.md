# An old job with `overwrite` deleted its successor's commits in the archive

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

An independent tester found this.

**How it showed.** The first site was paused, and a job went on in the archive. When the first job woke, its steps 11 to 13 replaced the successor's 20 to 40.

**Cause.** `overwrite` spared a job the check of descent for its whole life.

**Fix.** The launch's record says that it has made its first copy, and its later ones must descend from the archive's latest. So must a checkpoint that extends a [line](../descent.md) which the archive knows, since a crash can come before that note.

**What failed.** Going by lines alone. A job begins a new line when it rewinds, and could then overwrite again. And a first copy was refused if it was of a step that both sides had once shared.

**Cost.** One more write of the record for a launch with `overwrite` and an archive.

**Tests.** Those with `overwrite` in their names in `tests/unit/test_ancestry.py` and `tests/integration/hosted/test_archive.py`.
