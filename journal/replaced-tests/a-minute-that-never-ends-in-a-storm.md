# A minute that never ends in a storm

**How it showed.** A history run in a folder, planned for 167 faults, was stopped after 503. It had broken no promise, but had only 142 held snapshots, where its floor is a third of the faults. For its last five minutes no job with snapshots had resumed. Two short runs had earlier gone on for much longer than usual, perhaps for the same cause.

**Cause.** A restart waits until a snapshot's holders have been silent for a minute in which the store served. Only the leader counts that minute, since a new one cannot know what the last one has heard. The faults changed the leader about every 15 s, so the minute never ended. The run went on for its floor, which grew with every fault that it added.

**Why the system did not change.** No promise gives progress while faults go on. To carry the count over, a leader would have to record every sign of life before it counts, and one that it had failed to record would cost a snapshot.

**The change.** After each burst the checker already waits for the other runs to commit and restore, and fails if they do not. Once the planned faults are over, and a store goes on for a floor on snapshots, it now demands the like of that run: if no job has resumed in the last minute, one must do so before the next burst. The planned faults, the floors and every check of a record are as they were.

In the same change each machine of a run got [its own share of the cores](../checks/flaky-tests.md#the-cause-measured), and the soaks of `make faults` moved from beside the history runs to beside the trainers.
