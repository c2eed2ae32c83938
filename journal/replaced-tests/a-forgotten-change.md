# The simulator's operator also forces a recovery when a run's change is forgotten

Seed 96002795 failed on 700421af, since the store did not serve once all had healed. One of three voters had been down while the other two stored a change of a run. One of those two then got an old disk, and the other an empty one.

This is [the open bug of one old and one empty disk](../bugs/replaced-disks-need-a-forced-recovery.md). [The check](a-forgotten-term.md) knew it only by a forgotten term. Since [the fix for backups](../bugs/current-catalog-deletes-a-backup.md), a leader also waits for a voter with each run's last durable change, so that fix has made the stop more likely.

| Before | Now |
|---|---|
| The operator forces a recovery if no voter's disk has the last term that served, and too few have records for a plain `recover`. | Also if no voter's disk has a change of a run that a majority had stored, and too few have records. |

**Can a history that breaks a promise pass the new check and fail the old one?** The new case arises only if every voter of some majority has lost a record, and the store promises to wait without a majority. The check reads the disks, and not the leader's message. After the recovery the store must serve, and no check of safety has changed. It does concede progress, as the earlier rule did.

**Why the store was not changed.** A leader could go on where no voter would give a step up by catching up. That weakens a guard against deleting a backup, to save one command after two bad disks.

`test_the_same_holds_if_two_voters_have_lost_a_commit_of_a_term_that_all_know` tells the story. It shows that the rule does not apply while a voter with the change is merely down, and that the recovery keeps the record of every commit.
