# No read and no copy ends uncommitted work

> **Replaced in part.** A later snapshot that shows a rollback now [ends the one that the job has left](bugs/a-snapshot-that-the-job-had-left-became-the-latest.md).

**The problem.** Three known ways to lose a snapshot had one shape: something that the user took for harmless ended work that was not committed yet.

- A job's own restore ended the commit that `commit_every` had begun. With a restore every 2 s and uploads of 5 s, the simulator counted no commit in 45 s, and no rank was warned.
- A `copy` ended a dead job's snapshot of the same step. An `import` ended a save of which the leader had not heard, since it asked only the hosts of jobs that took snapshots.
- In a folder or a bucket, any record of this release stops a running job of an earlier one, which cannot read it. Only a job whose coordinator answered was spared, and only by readers and verbs.

**The rule.** Only a rewind, a removal or a newer job's own step ends uncommitted work.

1. A restore ends no commit unless it rewinds.
2. `copy` and `import` are refused beside a snapshot or a staged save of their step or a later one, and beside a job that has not ended and whose hosts cannot be asked.
3. A run that a job of an earlier release has open takes only `rewind`, `rm --all`, or a new job that has met a minute's silence. Readers hold no pin there, and a branch is refused, since it writes to its parent.

It deletes the distinction between commits that a restore may end and those that somebody needs: `is_commit_needed`, `Schedule.is_needed`, `is_free_to_reopen` and `was_opened_on_request`.

## Restores

| Option | Result |
|---|---|
| A restore ends no commit, and nothing else changes | It cures a job that waits for each snapshot, or whose hosts are equally fast. But if one host's restore reaches the leader before another host's part, every snapshot is from before the last restore, and no timer ever begins a commit. |
| Timers ignore restores altogether | Not built. A job that has rolled back from NaN and then trains for long would have that state committed as its latest step. |
| **A snapshot that is taken when a commit is due counts as begun** | Chosen. The race between the restore and the last host no longer decides anything. `test_a_job_that_restores_after_every_snapshot_still_commits` has one host 0.1 s late. |

**The cost.** After a rollback without `rewind=True`, a commit that had begun or was due becomes the latest step. That already happened if it ended a moment before the restore. It counts as a rescue, and does not retire the step that the job went back to. At first only its being a rescue spared that step, and a second reader showed that this fails with `keep_last=1` if the step is a rescue too. And a restore no longer frees a commit that stands still, which now ends at its deadline like any other.

## Copies and imports

The first thought was to let them go on once the hosts have been silent for as long as a restart would wait. But a restart must go on, or the accelerators stand idle, and a verb need not. So the verb is refused, and names the way on: `flush`, or `--overwrite` and `rewind` if the hosts are gone. On servers the refusal ends by itself once the save's deadline has passed.

An import that was killed also leaves a launch that never ends, and would have barred every later import into a folder. Its save is in no host's memory, so imports' launches now have a name by which they are passed over.

## Earlier releases

A roll call cannot ask whether such a job lives, since the call is itself a record. Keeping the old format until the job ends would mean writing both formats, for one upgrade. So the first job after an upgrade waits one minute more, if the last one before it did not close.

[The tests and checks that changed](replaced-tests/reads-end-no-work.md) are listed apart.
