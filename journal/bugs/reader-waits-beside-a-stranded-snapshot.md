# Each restore beside a stranded snapshot waits for 10 s

This is open. A reader of the fixes to snapshots found it.

**How it shows.** A job has died with both copies of some part of its snapshot, and is not restarted. Each restore of a read-only launch of that run waits for 10 s, warns, and returns the last commit.

**Cause.** A host counts as lost only for silence since the wait began, and only a restart may give a snapshot up for good.

**Why it stays.** A restart can choose its step through a read-only launch, as `dcp.load` does. If an earlier reader's wait counted for it, a restart that outruns the returning hosts would [lose the snapshot](outage-loses-held-snapshot.md) again.
Remembering the wait for each launch would be safer, but helps only an evaluator that keeps one Checkpointer, and was not built. A restart, a rewind or `rm --all` ends the waits.

**Test.** The expected failure is `test_a_second_reader_does_not_wait_again` in `tests/simulation/cases/test_stranded.py`.
