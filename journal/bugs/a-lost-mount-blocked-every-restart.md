# One host's lost mount blocked every restart

**Who found it.** An independent tester, on real processes.

**How it showed.** A host of a dead job lost its mount, and its agent still reached the leader. Every restart on a sound host raised at its `timeout`.

**Cause.** Every `StorageError` was taken for an outage, so no clock ran.

**Fix.** A folder that is gone or read-only counts against its host [while the leader can store bytes there](throttled-uploads-cost-a-held-snapshot.md). A lack of room never does, since a probe may fit where an upload does not.

**Test.** `tests/simulation/cases/test_lost_mounts.py`.

**Cost.** Such a snapshot is given up after five minutes, as the manual says.

**The five minutes began anew.** With both holders' mounts read-only, one run on real processes resumed after 304 s, and one had not after 483 s. A log of the leader's clock showed why, in one run of three. After 150 s a try lasted long enough for the sound host to upload its mirror too. That got it from 5 sixteenths to 10, which passed for progress.

A try that fails with no byte of some part sent now gives back the time that its progress has struck off. `test_what_a_sound_host_adds_to_a_late_try_does_not_begin_the_five_minutes_anew` in the same file shows it.
