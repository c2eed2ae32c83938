# How an archive knows that a step descends from its latest

**The problem.** An archive compared the run's first checkpoint. That shows a common beginning, which a backup, a copy and a fork all share. So [a stale store wiped its archive](bugs/stale-store-wipes-its-archive.md).

**The rule.** An archive takes a step only from a run that has had the archive's latest checkpoint. A store lets a job commit only what continues its run, unless a user rewinds, overwrites, imports or copies. So such a step descends from that checkpoint, or a user has turned the run.

**The choice.** The commits that one launch makes in a row are a *line*. Its id is the random identity of the first, and each has its place in it. A run's record has the last place of each of its last 256 lines (`format/ancestry.py`).
A store that is put back or copied goes on with a new launch, and so with a new line. A copy brings along the lines that led to it. The constructor checks the rule, and the archive checks it again when a copy opens and when it commits.

| Option, all judged by reasoning | Why not |
|---|---|
| Compare steps, or counts of commits | A stale store catches up. |
| The source must still list the archive's latest | Retention retires it within three commits, and an archive is an hour behind. |
| List the identities of the last N commits | 9 bytes for each commit in every write of the record, and a job that commits often outruns any N during an outage of the archive. |
| The source records the archive's latest and the offered identity before each offer | Each copy writes to its source, which may be full or read-only. A plain `copy` into the archive would go unrecorded, and two archives would need two pairs. |

## Archives from before record format 7

An older checkpoint is a line of its own, which a run has had if it lists it. That covers an archive whose job closed or was rescued.
If the job was killed, the store may have retired the archive's latest, and nothing stored can prove descent. A refusal would stop a sound job at its first start after the upgrade, and the old rule could delete the only copies.
So the archive takes the step if both runs began alike, its own last commit came from an archiving job, and the step is higher than its latest. It then *keeps* all the steps that it had, until an operator releases them. This happens at most once.

## What it does not see

A launch that lives on while its store is put back gives the same places out twice. Its later steps do descend from the earlier ones, so the archive refuses it until it has passed the archive's place, and then rightly takes them.
A second copy of that store, from before it was put back, could then pass for having had the new ones.
