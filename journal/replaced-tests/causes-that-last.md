# Causes that last longer than the simulator thought

These were found by reading the checks against the source. Each has a story in `cases/test_lasting_causes.py`, in which the store does what [the limits](../../docs/limits.md#snapshots) say and the old check fails. No limit, timing, workload or seed has changed.

| Check | What was wrong | What it is now |
|---|---|---|
| timer | A rescue stays asked for until that snapshot or a later one commits. The check forgot its cause once two more snapshots were held. | If the commit was opened as a rescue, a cause counts from the start of the launch's last committed call, as a flush always has. `commit_every` opens no rescue, so it is judged as before. |
| needless skip | A writer holds an arena of the live job while it reads. The check ended that with the writer's death, but the store cannot tell a lost host from a slow one. | The restore lasts until its pin has left the catalog. |
| needless skip, fifth promise | They told the newer of two launches by its start, with one exception for an heir that was slow to join. | The catalog's epochs order the launches, and the exception is gone. A launch that started later and joined earlier no longer excuses anything. |

**Second reading.** A reader who did not write the changes accepts all three. The first two excuse more than before, and each only what the limits already said.
The store's own word that a commit is a rescue only widens the window, so a cause must still be in the history, and `timer-ignores-restores` is still caught. A pin goes when its restore has ended on all ranks, so a healthy reader gains only that moment.
The second check now trusts the store to let a lost writer's pin expire. Its story asserts that too.
