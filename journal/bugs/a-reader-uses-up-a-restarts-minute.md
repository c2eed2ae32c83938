# A reader's wait keeps a restart's minute from reaching the next leader

> **Replaced in part.** The record [no longer counts silence](../held-only-when-known.md#the-record-counts-no-silence).

An independent tester found it in a record of jobs, readers and `flush` under repeated changes of leader. A restart there waited 161 s for holders that were all dead. The release waits only 10 s for silent holders, so it does not have this.

**How it shows.** All hosts of a job that took snapshots are lost. A restart waits 38 s in a folder, and is then lost with its coordinator. The next restart should go on with that count, and by itself it waits 26 s. If one read-only launch has waited beside the first restart, it waits 60 s. So with an evaluator or a `flush` at hand, each change of leader can cost up to a minute again. The restart still gets the right step.

**Cause.** `Silence.add` gives each stretch of time only to the wait that counts it first, so that waits do not add up twice. `Timekeeper.note_wait` records only what `add` has returned to a restart. Time that a reader or a `flush` has counted first is therefore never recorded, although the restart waited through it too. The test passes if a restart records its own `streak.last_step`, but two restarts at once would then count the same time twice, and could give a snapshot up early. The recorded time needs a mark of its own.

**Test,** expected to fail. `test_the_terms_of_several_leaders_add_up_though_readers_wait_too` in `tests/simulation/cases/test_minute_beside_a_reader.py` changes the leader every 25 s. Its control has no readers.

No fix was tried. A mistake in that count would give a held snapshot up early, while the bug only costs time.

This is open.
