# A job's own restore of "held" gave the snapshot up after 10 s

**Who found it.** An independent tester, on real processes.

**How it showed.** Two of three hosts were cut off for 20 s during a rollback. All ranks got the last commit, and the next snapshot ended the held one.

**Cause.** No rescue waits for the restore's own launch, so a timer in `Choice` decided.

**Fix.** For a snapshot that may be held, `Choice` asks [the one rule](../giving-a-snapshot-up.md).

**Test.** `tests/simulation/cases/test_rollbacks_with_silent_hosts.py`.

**Cost.** If both holders of a part are really lost, the other ranks wait a minute.
