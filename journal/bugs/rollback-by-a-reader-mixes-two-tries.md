# A rollback through a second Checkpointer mixed two tries at a step

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

**How it showed.** In the review of 9c4015d (`rollback_by_a_reader_mixes_two_tries`), one rank left a save out, and all rolled back through a read-only Checkpointer, as `dcp.load` does.
At the second try, that rank's call completed the other's old save. The commit had 48 rows of each try.

**Cause.** An attempt counts only the restores of its own Checkpointer.

**Fix.** A save says what its process has restored through other Checkpointers (`OtherRestores`). The leader fails it if one rank had made a restore before saving that another rank makes only afterwards (`coordinator/launch/tries.py`).
The leader knows that in two ways.

- All ranks of a launch make each of its restores. So for a launch of as many ranks, it is enough that the other rank has not made the restore and has not closed that launch.
- A launch of another size may be an evaluator on one rank, and one that restores [on another thread](background-evaluator-kills-the-job.md) keeps no order with the saves. Their restores are counted, from the last save that all ranks made and that was [not mixed](second-rollback-mixes-two-tries.md). A rank that makes one while its save still waits for other ranks tells its agent.
  The save fails if such a rank had made fewer than another when they saved. The leader looks when the last rank has come, again until a snapshot is held, and again before the commit, since neither the host's mirror nor its report can overtake that word. A snapshot whose word comes late ends as "staged", and the job is told that it cannot commit.

A job's second try needs a collective after the rollback, so every rank has restored before any rank saves it. The second way therefore catches every rollback of such a job, but for the last two cases below and one through [a thread that keeps its own reader](lone-evaluators-kill-the-job.md).

**What stays open, and why no fix is possible.** In each pair below the ranks make the same calls in the same order until the outcome is due. Only the bytes differ, and the store cannot tell which try bytes belong to.

| The calls | A sound program | One that mixes | We choose |
|---|---|---|---|
| Rank 0 saves step 10. Rank 1 restores alone, and saves step 10. | Rank 1 evaluates before it saves. | The ranks run no collective, and rank 0 has yet to roll back. | To commit. Otherwise an evaluator would fail every save. |
| The same, through a reader of all ranks that rank 0 has open. | Only rank 1 means to read. | The same as above. | To fail. [That program breaks the rule that all ranks restore.](one-rank-reading-stops-all-saves.md) |
| Rank 0 restores alone, saves, and restores again. Rank 1 restores alone, and saves. | Both evaluate after each save, and rank 1 is slower. | Rank 0 had evaluated since the last save, and then both roll back. | To commit. Otherwise such evaluators would fail most saves. |
| Rank 0 saves and restores alone. Rank 1 restores alone, and saves. | Rank 0 evaluates after its save, and rank 1 before. | Both roll back. | To fail. |

Waiting decides none of them: the sound rank 0 of the first row never restores, and the other may do so at any later time. Nor does the memory that a restore fills, since a program may restore into new arrays and copy from them, as JAX always does.
Counting the ranks' saves decides none of them either, since in each row both ranks have made the same saves. It [helps only if the second try saves an earlier step again](rollback-from-memory-mixes-two-tries.md), and the early rank has done so before the save is complete.
A new leader [counts from the same save](new-leader-miscounts-tries.md), which the ranks remember.
A rollback that one rank reads and broadcasts is the first row, and for the other ranks it is [one from memory](changes-that-no-call-shows.md).

**Tests.** `tests/integration/save/test_rollbacks.py`, and `tests/simulation/cases/test_two_tries.py` for a word that comes late. `test_no_tries_mix_if_a_rank_saves_the_second_before_another_has_rolled_back` shows the first row, and is expected to fail.

**Cost.** `Staged` and `HostSave` have a new field, and a worker has the new message `RestoredSince`. Nothing stored has changed. The sound programs of the second and fourth rows lose saves, and are told why.
