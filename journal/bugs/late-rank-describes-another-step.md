# `describe("held")` gave a late rank another step

**How it showed.** In the history checker, three ranks of a reader were told of step 17, and the fourth, whose host had been paused, of step 19. The restore then raised on all four. A program that only describes would have gone on with two answers.

**Cause.** The job had moved on from step 17, so the leader had pinned the restore anew. A rank that came only then saw nothing but the new pin. In the same way, a late rank could return from `pin("held")` while the others raised.

**Fix.** A call that cannot fall back raises if its pin is past the first round, and `describe` is now such a call.

**Option.** `describe` could wait until all ranks have the same round, and fall back together. That adds a barrier and a change of the record to every such call, and the restore that follows would still raise for a loss a moment later.

**Test.** `test_a_late_rank_gets_no_other_step_where_the_ranks_cannot_fall_back` in `tests/integration/restore/test_held.py`. The simulator's workers do not describe.

**Cost.** A snapshot that is lost in the middle of `describe` now gives an error, where the call used to fall back.
