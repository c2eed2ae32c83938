# One host's lost mount blocked every restart

**Who found it.** An independent tester, on real processes.

**How it showed.** A host of a dead job lost its mount, and its agent still reached the leader. Every restart on a sound host raised at its `timeout`.

**Cause.** Every `StorageError` was taken for an outage, so no clock ran.

**Fix.** A folder that is gone or read-only counts against its host [while the leader can store bytes there](throttled-uploads-cost-a-held-snapshot.md). A lack of room never does, since a probe may fit where an upload does not.

**Test.** `tests/simulation/cases/test_lost_mounts.py`.

**Cost.** Such a snapshot is given up after five minutes, as the manual says.

**What is left.** With both holders' mounts read-only, one run on real processes resumed after 304 s, and one had not after 483 s. A guess is that the leader first saw the sound host's bytes in a late try, and took that for progress.
