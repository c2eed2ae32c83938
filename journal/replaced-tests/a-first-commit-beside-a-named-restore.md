# The check of timers forbade a takeover's first commit after a named restore

Seed 99003217 failed on 568b23e6. A job with `mirror=False` took a run over from one that held a snapshot. It staged its first snapshot, and at once restored an earlier commit by its number. The store then committed the snapshot, as [the limits](../../docs/limits.md) say it does.

[The excuse for that commit](a-takeovers-first-commit.md) required every restore since the snapshot to have returned it. Only a plain restore waits for that commit, and a named one must return its step. Named restores are now left out of that condition.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only in a first commit that the job owes. The manual asks for that one at once, whatever the timer says. A commit after a rewind is still a violation of another check.

`test_first_commits.py` has the story, which fails with the old check. It also plants a commit that nobody owes after a named restore, which is still a violation.

## A restore of a later snapshot

In seed 99006406 the job read its own step 108 with `"held"` while the owed commit of step 104 was under way. That restore has not gone back behind the commit, so the excuse now accepts a later snapshot of the same launch too. `test_it_reads_a_later_snapshot_of_its_own_meanwhile` fails with the old check.

## The verdict of a second reader

**For a named restore: yes as it was written, and no now.** Named restores were left out of every condition. So a store passed that never began the commit which it owed, and let a timer make it long after the restore. A named restore is now excused only from returning the snapshot. It must still have returned, and the commit must have begun by then. `test_no_timer_makes_the_owed_commit_after_a_named_restore` plants such a late commit. On 568b23e6, seed 99003217 still passes. Seed 99009754 passes only with the wider excuse.

**For a later snapshot: no.** The commit is still the launch's first, is owed, and was begun before the restore returned. The job has not gone back behind it. Seed 99006406 passes.
