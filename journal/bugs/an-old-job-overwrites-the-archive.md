# An old job with `overwrite` deleted its successor's commits in the archive

An independent tester found this.

**How it showed.** The first site was paused, and a job went on in the archive. When the first job woke, its steps 11 to 13 replaced the successor's 20 to 40.

**Cause.** `overwrite` spared a job the check of descent for its whole life.

**Fix.** An archive that already knows a checkpoint's [line](../descent.md) demands descent of it, whatever the job's options.

**What is left.** A job begins a new line when it rewinds, and its first copy after that may overwrite again.

**Test.** `test_a_job_overwrites_only_what_the_archive_had_before_its_first_copy` in `tests/unit/test_ancestry.py`.
