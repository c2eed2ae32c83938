# What deletes or replaces bytes in a folder or a bucket

> **Replaced in part.** A commit that a backup overtakes is no longer an open bug, but [a limit with a proof](backups-and-guesses.md#a-request-that-a-backup-overtakes-is-a-limit).

**The problem.** Testers put stores back from backups under live agents, and lost commits in [two](bugs/a-sweep-from-memory.md) [ways](bugs/a-record-beyond-a-backup.md). Each deletion had rested on something that was true once, and was thought to stay true.

**The rule.** Whoever deletes a save's files or a record lists them, then reads the newest record, and then deletes those names once (`Objects.delete_listed`). After any error it begins again with the listing.

## Saves and records

| What goes | Where | The evidence |
|---|---|---|
| The files of a dead save, and then its folder with any unfinished files | `Sweeper._delete` | A record of this coordinator's own writing, which is durable, declares the serial dead. So does the newest record, read after the listing. A serial that those have not issued is left alone. |
| Unfinished uploads of dead saves | `Sweeper._abort_uploads` | The same two records, though the newest is read before the listing. An unfinished upload belongs to no commit. |
| Files that a cut-off copy has left in a committed save, and its unfinished uploads | `ObjectKeeper.drop_orphans` | The newest record, read after the listing, has this very manifest at that serial, and the manifest does not name the file. |
| Old records | `RunLog._delete_all_but` | A fresh look has found a sound newest record, and six later ones than each that goes. On full storage three will do. |
| A writer's own record | `RunLog._newest` | It is the highest, has the writer's random id, and the storage lacks the record that it was made from. |
| The same | `RunLog._offer` | The writer has just created it, and the run now has another origin or none. |

Retention, `rm`, `rm --all`, a rewind, an overwrite and an aborted save delete nothing themselves. Each is a record, and the sweeper does the rest.
`rm` passes a launch that has not ended only after [a roll call](bugs/rm-took-a-pause-for-death.md). `rm --lost` needs a read that fails its checksum, or [the provider's word](bugs/a-gateways-404-was-a-loss.md) that a file is absent.

## Small objects that belong to no checkpoint

These deletions may be repeated. A wrong one costs a host another try, except that of a card, which can keep a leader from finding a restarted agent.

| What goes | Where | The evidence |
|---|---|---|
| A probe or a proof | `objects/opening.py`, `hosting/door.py` | Its maker deletes it, and its name is random. |
| A host's card | `hosting/cards.py` | Its maker deletes it when the launch ends there. |
| The post of a read-only launch | `hosting/seats.py` | Its coordinator is idle, or gives way to the leader. |
| All three kinds, of one run | `hosting/visiting.py` | `rm --all` has removed the run, or has found no checkpoint in it. |
| A temporary file | `objects/folder.py` | Its writer deletes it, and its name is random. |

## Replacing

Nothing is replaced. A record, `origin` and the marker are created only if absent. A segment has a random name of 64 bits, and a repeated upload checks that it sends the same bytes.

## What is left

A look and a request are two steps. Neither a folder nor a bucket can make one name's deletion or creation depend on another name. So these remain if the storage goes back between the two, as it can while an agent is paused:

- A deletion takes the files that it had listed, though the backup needs them. A newer job's segments have other names, and are safe. Records have no such names.
- A commit's record follows a backup that was made during its upload. The run then lists a step that lacks bytes, and retires an older one for it. Here the window is up to 30 s of an outage, for which a creation is repeated, or the whole outage for a leader.
- A writer dies before it takes back its record. The run raises until somebody deletes that file.

No order of requests closes the first. The last request that destroys a dead save's bytes depends only on that object, and on what the agent has read before. Pause the agent just before it, and put back a backup that needs the object. The agent and the object are as they would be without the backup, so the request succeeds in both cases, or in neither and no space is ever freed. Renaming first does not help, since the backup then lacks the file under its name, and the agent may die before it can undo that.

`tests/simulation/cases/test_backups.py` has the first two as expected failures. The manual says to stop a run's agents first.

| Option | Why not |
|---|---|
| Delete on a condition of the file's version | The backup's file has the same bytes, and a folder has no such request. |
| Move dead saves aside, and delete them later | A bucket would have to copy them, and the space is needed at once on a full quota. |
| Forget all serials, and list every save at each sweep | A commit would cost more with each checkpoint that is kept. Memory still says where to look, and decides nothing. |
| Let the sweeper use the leader's own look | That waits its turn behind a change, which on full storage waits for the sweeper. |

## The verdict of a second reader

**The proof for the deletion holds.** A backup that is copied over the store may leave an equal file untouched, so not even a version or an inode need differ. A condition on those would help only where the backup replaces the file.
No proof is given for the commit that follows a backup, which stays an open bug. It could be tried to look for the step's files again after its record is written, and before the outcome is told or an older step is retired.
