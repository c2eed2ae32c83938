# A rewind before the first commit hung

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

Found by a tester of the fixes to snapshots (`rewind_before_the_first_commit_hangs`).

**How it showed.** A job held a snapshot, had no commit yet, and called `restore(state, rewind=True)`. The call raised after `timeout` on a healthy store, and the restart resumed from the snapshot that the job had rejected.

**Cause.** The leader counted a rewind only if it found a checkpoint, and otherwise kept the snapshot until the restore had returned. The agent answers a rewind only once the snapshot has ended. So each waited for the other.

**Fix.** Every pin of a rewind that is not refused, and names no missing step, sets `Launch.rewound`. That is the condition that the agent uses. It also holds for a pin that a new leader puts back.

**Test.** `tests/simulation/cases/test_first_rewind.py`.

**Cost.** Such a rewind also aborts the launch's first save if that is in flight, as any other rewind does.
