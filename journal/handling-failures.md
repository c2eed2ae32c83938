# What handles a failure, and how a program ends

## The problem

`save` and `close` raised for a failure unless the program had "read" it, and any `wait()` counted as reading. Six ordinary programs showed what that cost:

| The program | What happened |
|---|---|
| Calls `save(...).wait()`, as our README did | 20 of 20 saves failed, and it exited with 0. |
| Tries `restore` again on one rank, as our table of errors advised | No save ever committed, and none raised. |
| Saves on SIGTERM, and calls `sys.exit(0)` | It exited with 0 without that save. |
| Has one save that fails for a passing reason | The next save, which was sound, ended the job. |
| Saves its last step twice | `close` raised for a step that was committed. |
| Closes in a `finally` | The real exception waited out the deadline, and was replaced by ours. |

The new rules are in [the API](../docs/api.md#what-a-program-may-rely-on-after-a-failure). This file has the choices that they left open. Each was made by reasoning and
then tested, and no alternative was built unless it says so.

## Which failures are the program's

The simulator now asks that on a healthy store a job either commits or gets an error within three saves that were not skipped. Only a state that could not be saved
used to count against the program, so four more lasting mistakes would have broken that rule. They all count now. For the first three we took the change out again, and ran
`tests/simulation/cases/test_mistakes.py`.

| Mistake | Scripted cases that fail without it |
|---|--:|
| Only some ranks call `save` | 4 of 4 |
| The ranks save different steps | 3 of 4 |
| A rank has ended, and the others go on | 4 of 4 |
| The local copy overruns `stall_limit` | Tested on a real store, since the simulator has no copying thread |

The first looks just like a host that is cut off, which must not stop a job. So an agent's watch now lists the ranks whose workers answer, and a save that passes its deadline is the program's
fault only if every absent rank was on such a list in its last ten seconds. Blaming the program at every deadline fails the test with a host that is cut off.

Counting an overrun has a price: a host that is starved for two saves in a row stops a job that looks at no outcome. We prefer that to a job that never saves because its limit is too small.

A skip, or a failure that is the store's, neither counts nor starts the count again. Otherwise a loop that saves faster than the store commits would never be stopped.

## Ranks that have restored unequally often

We did not let a second try count as the same restore. The other ranks may have trained on by then, and the count is what keeps a save from before a rollback apart from one after it.

It is not enough to look for one step under two counts. A sound job shows that too, when one rank leaves a save out and is the first to roll back and save again. So the leader goes by the restores that
each rank has begun. It first fails the save of the ranks that are behind, if for a second they have begun no further restore. It fails the ranks that are ahead only if the others have saved that same
step, and are still behind. A rank that restores before its next save does not raise. The check takes 1 ms at 3,072 ranks, and runs only while a save lacks ranks.

## Was the last save made after the exception?

`close` must wait for a save that a handler made, and not for one that came before the crash. Keeping the exception that was in progress at each save would keep its frames alive, and after an
out-of-memory error those hold the tensors. Built-in exceptions allow no weak reference, and an `id` can be used again. So `save` writes the time on the exception itself.

A handler that saves and then calls `sys.exit(1)` raises a new exception after its save, so `close` does not wait. Such a handler should call `commit`.

## What `commit` raises

It raises `NotSavedError` for every failure, with a `LaunchError` or an `InvalidInputError` as its cause, so a program needs one `except`. It never raises for earlier saves, since its own may succeed.

## What went wrong

The simulator's first careless jobs were never stopped. Its own observer read `status` to write the history, and so handled every failure for them. It now reads the field behind the property.

## A slow restore was taken for a missing one

The history checker found a sound program that was stopped (`--seed 7000003`). Its two ranks rolled back, but one rank's host was held up, so the leader had not heard of that rank's restore. After a second it failed the other
rank's save for "different numbers of restores". That rank went on to its next rollback, and the slow rank's save then raised. The leader now draws that conclusion only about ranks that it has heard from since the save began.
And a rank that came too late for an attempt is not stopped on that attempt's evidence alone, since the others may simply be a rollback ahead.
That was only half of it. Three more cases, in the run with failure domains, had a healthy host. If another rank had already had the restore pinned, the agent had nothing to ask, and never told the leader that its rank was restoring. It now does.

## The exact rules of close and describe

The program's own faults are a state that cannot be saved, such as boxes that leave a gap, a local copy that fails or overruns `stall_limit`, and ranks that
leave a save out, save different steps, mix `save` and `snapshot` at one step or have ended.

`close` commits the newest snapshot that all ranks took. It waits through failed tries for up to `save_deadline`, and then raises that the outcome is unknown.
If the last snapshot was skipped and the program has not looked at that, it raises too. If some ranks had stopped before it, `close` only logs a warning.
When `close` raises in an exit function that does not catch the error, the process exits with 1, without the exit functions that were registered before Shardline was imported.

An exception is not on its way in an `except` block that has no `raise` left to run, unless that block is sure to call `sys.exit(1)`.
In a launch that has taken snapshots, `describe` pins nothing. The next restore raises if the step has been retired, and after `None` it reads a snapshot that has been committed since.
