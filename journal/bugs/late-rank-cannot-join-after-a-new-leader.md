# A rank could not join once the others had exited and the leader had changed

**How it showed.** The review of 9c4015d kept the news of its admission from one rank, let the other finish, and restarted the leader. The rank waited ten minutes, and was told that the other had not joined.

**Cause.** The record had only the sum of all nonces, which a new leader cannot check without hearing every rank.

**Fix.** The write that completes a launch also stores four bytes of each rank's nonce (`Launch.marks`), and a rank that matches is admitted. The marks go with the launch's first save or finished restore, or once it is inactive and four newer launches have joined. None of this takes a write of its own.

**Test.** `tests/simulation/cases/test_remembered_launches.py`, which also shows that a job that reuses the name is still refused.

**Cost.** The record has a new optional field in the unreleased format 3, which `test_record_format.py` now counts, of 12 kB for 3,072 ranks while it lasts. A launch of more than 16,384 ranks gets no marks. Its late rank is admitted only while [the others' agents still keep the launch](a-pin-outlasts-its-reader-across-a-failover.md). **The rest is open,** and a test in the same file, which is expected to fail, shows it.

**A check that was changed.** The simulator excused this wait as a "wait for a job's own limit". It no longer does.
