# A fence ends no snapshot

A launch's first save fences the older launches, and may then fail. [That lost their held snapshot.](bugs/fence-ends-the-held-snapshot.md) I built only the last of these options.

- **Fence at the first commit.** Two jobs would then save side by side for a whole upload.
- **Record the sequence of the newest held snapshot in the fence.** A live job may hold the next one, and free that one, while the record is being written. A new leader does not know the sequence at all.
- **Adopt the launch.** `Launch.adopted` now covers all sequences of every older launch that may have a snapshot. The leader lets no further snapshot of a fenced launch become whole, and its usual rules choose among those that are. So there is nothing to race with.

An adoption ends with a newer launch's commit, a rewind, a removal, or a better snapshot in a crash loop. The leader also ends it once it has heard the hosts, nothing is left to commit, and no restart is owed a warning.

## What failed

The first version committed the old snapshot at once, and let it outlast the newcomer's held ones. I had guessed that this did no harm, since a restart prefers the newer launch's snapshot. [But readers, followers and the newcomer's own rollback got the old step.](bugs/replaced-snapshot-commits-behind-the-fence.md)

- **The record now has the newcomer's first `held` before any rank hears it.** That write lowers `adopted` to `Launch.continued`, which is the snapshot that the run has gone on from, if any. A rule in the leader's memory would not do, since a commit may be on its way, and a new leader hears the two jobs in any order.
- **The old snapshot stands by while a newer launch has a whole save or snapshot at hand.** Otherwise it would race with a first save or an import, and often win. A restore, a flush, a stopping agent or a lost mirror still commits it, and a rescue that has begun goes on. The wait does not count against the time for which the agents keep it.
- **A live job no longer keeps the snapshot that another writer has read.** The fence keeps its newest one, and [the extra arena stopped saves](bugs/idle-reader-stops-saves.md).

## A takeover may owe a commit

That rule left two wrong rollbacks: [one behind a resume point that the old job had freed](bugs/a-takeover-commits-no-resume-point.md), and [one to the old job's snapshot](bugs/staged-newcomer-meets-the-old-snapshot.md) while the newcomer's were only staged. The newcomer's first commit ends both. So the leader asks for it at once, and the newcomer's own plain restore waits for it (`launch/succession.py`). An ordinary restart owes none, since its resume point is being committed.

- **Committing what a launch that may save has restored** was not built. Each evaluator that forgets `read_only` would make the job commit, and during another upload the job has no arena for that snapshot.
- **Having the newcomer's restore ignore the old snapshot** is not enough. Any reader can have that one committed, and it is then the latest step.
- **The first version** let any commit of the old job end the debt. A new leader that heard the old job first committed its newest snapshot, and the rollback got that. Such a commit now sets `Launch.owes_commit`.
