# A fence ends no snapshot

A launch's first save fences the older launches, and may then fail. [That lost their held snapshot.](bugs/fence-ends-the-held-snapshot.md) I built only the last of these options.

- **Fence at the first commit.** Two jobs would then save side by side for a whole upload.
- **Record the sequence of the newest held snapshot in the fence.** A live job may hold the next one, and free that one, while the record is being written. A new leader does not know the sequence at all.
- **Adopt the launch.** `Launch.adopted` is now a flag, set on every older launch that may have a snapshot. The leader lets no further snapshot of a fenced launch become whole, and its usual rules choose among those that are. So there is nothing to race with. An older record's sequence reads as a set flag.

The flag is cleared by a newer launch's commit, a rewind, a removal, or a better snapshot in a crash loop. The leader also clears it once it has heard the hosts, nothing is left to commit, and no restart is owed a warning.

A newcomer's first held snapshot does not clear it. That would put a write to the catalog before the outcome, and the old step's commit does no harm there, since a restart prefers the newer launch's snapshot.

`Launch.restored` still makes a live job keep the snapshot that a writer has restored. The fence no longer needs that, so it can probably go.
