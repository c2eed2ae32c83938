# How an archive knows that a step descends from its latest

> **Replaced.** A run no longer records its descent, and [an archive keeps whatever is in doubt](archives-in-doubt.md).

**The problem.** An archive compared the run's first checkpoint. That shows a common beginning, which a backup, a copy and a fork all share. So [a stale store wiped its archive](bugs/stale-store-wipes-its-archive.md).

**The rule.** An archive takes a step only if that descends from the archive's latest checkpoint, or a user has left that checkpoint by a rewind, an overwrite or an import.

The first rule was that the store *has had* that checkpoint, and every copy added to what it had had. That failed: [a copy that no job resumes from is no turn](bugs/a-copy-back-costs-the-archives-work.md), and [joining two lists of lines spoils their order](bugs/an-old-copy-disarms-the-archive.md).

**The choice.** The commits that one launch makes in a row are a *line*. Its id is the random identity of the first, and each has its place in it. A run's record has the last place of each of its last 256 lines (`format/ancestry.py`).
A store that is put back or copied goes on with a new launch, and so with a new line. A copy that becomes the latest replaces the lines with those that led to it. Any other copy counts only once a user rewinds to it. So each line has only its ancestors before it, and what a user has left. The constructor checks the rule, and the archive checks it again when a copy opens and when it commits.

| Option, all judged by reasoning | Why not |
|---|---|
| Compare steps, or counts of commits | A stale store catches up. |
| The source must still list the archive's latest | Retention retires it within three commits, and an archive is an hour behind. |
| List the identities of the last N commits | 9 bytes for each commit in every write of the record, and a job that commits often outruns any N during an outage of the archive. |
| The source records the archive's latest and the offered identity before each offer | Each copy writes to its source, which may be full or read-only. A plain `copy` into the archive would go unrecorded, and two archives would need two pairs. |

## Archives from before record format 7

An older checkpoint is a line of its own, which a run has had if it lists it. That covers an archive whose job closed or was rescued.
If the job was killed, the store may have retired the archive's latest, and nothing stored can prove descent. A refusal would stop a sound job at its first start after the upgrade, and the old rule could delete the only copies.
So the archive takes the step if both runs began alike, its own last commit came from another store, and the run has at some time got further than its latest. The steps that it had then get an earlier retention that never lets them go. [Keeping them as an operator does](bugs/the-upgrade-keeps-steps-that-bar-the-job.md) failed. This happens at most once.
It also takes a run that [got exactly as far and turned back](bugs/the-upgrade-refuses-a-tidied-run.md).

## What it does not see

A launch that lives on while its store is put back [goes on in its line](bugs/a-store-put-back-under-a-job-shuts-the-archive.md). If the backup is older than that line's first commit, nothing stored has the line's id, and the archive refuses the job.
A run [remembers the ancestors](bugs/a-rewind-to-a-copy-forgets-its-descent.md) of only the last eight copies that were added below its latest. After a rewind to an earlier one, an archive whose latest is such an ancestor, of another launch, refuses the job.
In both cases the operator copies the archive's latest back, rewinds to it, and rewinds to the wanted step.
