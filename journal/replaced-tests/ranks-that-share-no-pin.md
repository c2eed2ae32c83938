# Ranks that share no pin

**The run.** In a folder, a read-only launch of six ranks joined while the storage was full, so each rank read by itself. All asked for step 8. Three pinned it, and read it whole. Room returned, two commits retired the step, and a fourth rank then got `NotFoundError`. The checker records that error as "no step", and reported ranks that differ.

**Why it is a limit.** Such ranks can write nothing and have no process group. The late rank sees the same record whether or not another has read the step, so it can neither give the step nor make the others raise. The code that decides this is as in 09a6c82a. The promise named only `PinExpiredError`, which this rank cannot tell from a step that was gone for all. The manual now says so.

**The check.** Ranks may differ only if the launch is read-only, it has named its step, the storage was full between its start and that restore, and all that did not raise got the same bytes. The rank that raised must still pass the check that retention could have taken the step.

**Can a history that breaks a promise pass the new check and fail the old one?** Yes, by the promise's old wording: the error is of another kind. It can also pass if the storage was full only briefly, so that the ranks did share a pin. No wrong step or byte passes.

A second reader agrees that the check is weaker in just those two ways, and that the late rank cannot know more. The excuse is wider than its cause, since it covers full storage at any time up to the restore, and not only at the join.
