# An archive took no copy again once a job had been killed in it

Found by the simulator. It was never released.

**How it showed.** A job was killed in the archive itself, and its latest step was copied back. The next job's copies all ended with "has not answered for 45 s".

**Cause.** A folder or a bucket waits a minute for a silent job before it opens a copy. The archivist gave each try up after 45 s, and the next began that minute anew.

**Fix.** Until the copy is open, the archivist allows for that minute too.

**Test.** `test_it_takes_copies_again_after_a_job_was_killed_in_it` in `tests/simulation/cases/test_archives.py`.

**Cost.** An archive that hangs just as a copy is opened is reported a minute later.
