# What a job may do to a run

> **Replaced in part.** The guard against a job that never restored is now [the rule for a first save](continuing-a-run.md), and only [a look at the status](handling-failures.md) handles a failure.

Four ordinary slips lost data on 3641bd7, though no machine failed. Each was reproduced by a short script, and each now has a test in `tests/integration/save/test_jobs.py`. These are
choices of meaning and not of speed, so the options below were reasoned about. Only the chosen ones were built, and there are no measurements.

## A rollback blended two tries

One rank left a save out, all ranks rolled back and trained again, and that rank's next call completed the save that the others had staged before the rollback.
A save was named by its step and the number of its try. The leader did compare the ranks' counts of restores, but only for a try that had already passed its deadline once.

| Option | Verdict |
|---|---|
| Compare the counts in every save, and fail it if they differ. | It is safe, but the retrained save fails too, since one rank's call has been used up by the stale one. The ranks then stay one try apart. |
| **Put the count in the save's name** (`Attempt.restores`). | Chosen. Calls from either side of a rollback cannot meet, so nothing has to be checked, and the count of tries starts afresh at each restore. |

The stale save must also end quickly, or the ranks that staged it would skip their next. So a restore fails the launch's saves that lack a rank. Agents batch their news, and a save
that every rank has made may look incomplete for a moment, so the leader gives it one second first.

## An evaluator fenced the real job by joining

A launch now fences at its first accepted save or rewind. The cost is a window in which the old job, if it still runs, commits a step that the new one has not restored. The new job
then saves that step again, which replaces it, and no checkpoint is a mix.

This exposed a trap in the DCP backend, where one job needs a new launch when it changes its way of saving. It used to ask whether it was fenced and then join. Now its
successor may have joined and restored without fencing anybody, and the old job's new launch would be the newest and would fence the successor. So a launch can name the one that it follows, and launches
are ordered first by the age of their job.

## A job that never restored deleted the run

With `keep_last=3`, three saves from step 1 retired a month of training.

| Option | Verdict |
|---|---|
| Refuse every save until the job has restored. | A job that loads its weights from elsewhere and goes on at a higher step is legitimate. |
| Retire by step number, and not in order of commit. | After a rollback, retention would delete the new checkpoints and keep the abandoned ones. |
| Spare other jobs' checkpoints only while this launch runs. | Its first restart restores, and then retires them all. |
| **Refuse at or below another job's step. Above it, make what was found kept.** | Chosen. The cost is space, which `shardline ls` shows and `keep --undo` frees. |

The rule is applied when the save is opened, before it fences, so a job with a reused name costs the run's real owner nothing. It is a fault of the program and not of the store, so the next `save` raises.
`import` had the same flaw: its default step of 0 became the run's latest. It now needs `--overwrite` for that.

## A crash undid a rollback

`restore(step)` only read, so a job that died before its next commit came back at the step that it had left. Making every named restore a rewind would let an evaluator roll a run back. Deleting the later
steps would make a mistyped step number final. So `rewind` is explicit, and only moves the step to the end of the run's list. Its own likeliest slip is to stay in the script, so the record
remembers the last 64 steps that were rewound to, and refuses a second rewind after new commits.

## A restart threw a healthy upload away

A new launch gave the old one's save 10 s, and at the real size an upload takes 37 s. The wait now belongs to the restore, and lasts while the save makes progress.

| Sign of progress | Verdict |
|---|---|
| Bytes acknowledged, reported by each host. | It needs 256 more reports a second, and a host that waits for its turn at a busy node looks stuck. |
| **The host still watches the save.** | Chosen. The host's writer already gives a transfer up when no bytes move, so a host that is alive either finishes or fails the save. It needs one more field in a request that hosts make anyway. |

After 10 s of silence the restore goes on. It aborts the save only if that job has lost ranks, since otherwise the job may merely be paused, and a reader must not cost it a save.

## A job could fail every save and exit 0

Raising from `save` on any failure would let an outage of the store kill 2,048 workers. So the errors are split by whose fault they are. A fenced launch and a state that cannot be saved
will never mend, and raise from the next `save`. Everything else stays an outcome, and only `close` raises, if the last save is lost and nobody has looked.
