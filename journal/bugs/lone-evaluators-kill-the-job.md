# Evaluators that read alone, on a thread of each rank, failed the job's saves

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

A tester of the fixes found this, as `lone_evaluators_kill_the_job`. Commit cc5024c did not have it.

**How it showed.** A thread of each rank restored now and then through a reader with `world_size=1`. If one rank came to its saves half a second late, most saves failed with "could mix two tries", and the job stopped.

**Cause.** [The check for rollbacks](rollback-by-a-reader-mixes-two-tries.md) had begun to count every restore through a launch of another size.

**Fix.** A thread that has a reader of its own open while the rank saves is an evaluator, unless it is the main thread or one that saves. Its restores through its own readers of another size do not count.
A pool's thread that opens a reader for one rollback still counts, and so does one that uses a reader which the loop has opened.
A save that fails for restores that were made apart counts among the two failures that stop a job only [after six in a row](one-extra-read-fails-every-later-save.md). It is logged, and `commit` and `close` still raise for it.

**Tests.** `test_a_thread_that_reads_alone_costs_no_save_if_it_keeps_its_reader` in `tests/integration/save/test_rollbacks.py` has both sides, and `test_saves_that_evaluators_have_cost_do_not_stop_the_job` has the count.

**Cost.** A rollback through such a thread's own reader is not seen, as on cc5024c. A thread that opens a reader for each evaluation can still cost saves, until one save has met its reader open.
`SaveOutcome` gains `may_be_sound`, which may be absent. It is part of record format 4, which has not been released, so `test_record_format.py` counts one more field.
