# An evaluator on a thread of each rank failed the job's saves, and so stopped it

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

A tester of the clients found this, as `background_evaluator_kills_the_job`. Commit 9c4015d did not have it.

**How it showed.** A thread of each rank restored through a read-only Checkpointer of all ranks. Every save between two ranks' ends of one restore failed with "could mix two tries", and after two of those `save` raised.

**Cause.** [The check for rollbacks](rollback-by-a-reader-mixes-two-tries.md) took a restore that only some ranks had made for one that the others must make before they save. That holds only if one thread does both.

**Fix.** A launch that restores on another thread, which is still running at a save, is judged like a launch of another size. A save then fails only if one rank's restore ends after its `save` and before the last rank's, and another rank's has ended before its own.
So a rollback that a job hands to a pool's thread is still seen. At first any other thread counted. That made an older test fail now and then, since a snapshot whose word comes late ends as "staged" and fails only its commit. The memory that is filled cannot decide instead, since a rollback may restore into new arrays.

**What is left.** An evaluator that hits that moment loses one save, loudly. Those are the calls of a rollback, so we keep that. One restore can cost only a save that is waiting for ranks as it ends. Stop the evaluator before the last `commit`.

**Tests.** `test_saves_go_on_between_the_ranks_restores_of_an_evaluator_on_a_thread` in `tests/integration/save/test_beside_a_reader.py`. The older tests of rollbacks restore on helper threads that have ended by the save, and `test_a_rollback_on_the_saving_thread_through_a_reader_of_all_mixes_no_tries` in `test_rollbacks.py` restores on the saving thread.

**Cost.** A rollback on a thread that lives on, as a pool's does, goes unseen if a rank saves its second try before another has restored.
