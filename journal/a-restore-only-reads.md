# A restore only reads

> **Replaced in part.** A restore [no longer ends a commit that a timer has begun](reads-end-no-work.md).

## The problem

A launch's own restore used to discard its snapshots, so that a job which rolled back from a NaN would not resume at the NaN.
A restore that raised had to discard nothing, or an outage would cost the snapshot. So the store had to know whether a Python call had returned in another process.

It cannot know that. Whichever message is the last, the call can raise after sending it, or return after it was lost. Each fix moved that window and none closed it.
By 2346c71 a rank asked for leave to return, the catalog recorded the leave, an unused leave was given back, and a snapshot that had been given back could overtake a slow rank's restore.
Three losses remained: a signal in the call's last millisecond, an outage as the leave was sent, and a worker that could not reach its agent again within 2 s.

## The options

| Option | What comes of it |
|---|---|
| Discard when the pin is written | A restore that raises loses the snapshot. [That was the first design](restores-that-raise.md). |
| Discard when the call returns | The three losses above, and one more write to the catalog in each rollback. |
| Never discard, and leave the timers alone | A rollback that takes 30 s looks like a hang, so the NaN would become the latest step while the job is well. The simulator has this as the planted bug `timer-ignores-restores`. |
| Never discard, and have the timers pass older snapshots over | Chosen. |

## The rule

A held snapshot stays until a later one is held, a later save is committed, or the run is rewound or taken over. Each of these is an event in the store, so nothing depends on how a call ended.
Commits have always behaved so, and `rewind=True` already made a rollback last.

`Schedule` hides the snapshots from before the launch's last restore from its two timers. Four details took thought.

- **A commit that a timer has begun.** The pin's write closes the open snapshot in the same transaction. If somebody else has asked for that commit, [it goes on](bugs/restores-defeat-a-notice.md).
- **A lost mirror still causes a commit.** It is no timer, and without the commit the loss of one host would lose a held snapshot.
- **Such a commit counts as a rescue,** even at `close`. As an ordinary commit it would, with `keep_last=1`, retire the very step that the job had gone back to.
- **It does not move the process's resume point.** The process has the restored state, so another Checkpointer in it may go on from that step.

## What it costs

A job that rolls back without `rewind`, and ends before its next snapshot, resumes at the step that it had left. The step that it went back to is still there.
A worker whose connection to its agent fails looks dead until it calls again, so that too commits the snapshot.

`HangingUp` stays, though no snapshot depends on it any more. It [keeps the pin](bugs/reconnect-drops-the-pin.md) of a reader that connects again, and keeps a broken connection from being blamed on the program.
