# An owed commit looked like a timer's

**What was seen.** Seed 670183 failed the simulator's check of timers. A job began with `overwrite=True` and no restore, took a snapshot and restored it with `"held"`. That snapshot was then committed, though the job was well and no commit was due.

**The cause.** The rescue of the previous job's snapshot had landed after the takeover, and had become the latest step. A plain restore or a restart would now have gone to the replaced job's work, so the new job owed a commit, and the leader made it. The restore had returned that very snapshot, so nothing landed behind it. The record's `owes_commit` names this case, but the manual and the check knew only the other two.

**The fix.** The manual and the check have the third case. The check still refuses it if any restore of that job has gone back behind the commit. With only the check changed, the seed has the same digest and passes. `test_first_commits.py` has the story, and one for the rule of seed 268, by which a restore of `"held"` waits for its own launch's first snapshot.

**`Launch.unasked` is gone.** It kept a restore answerable that some ranks had given up unheard, after a later one had been pinned. A restore that follows an error now waits until all ranks have come to it, so no rank can still be at the earlier one.
