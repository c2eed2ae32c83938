# A stopping agent may take a snapshot that makes up for another

The history checker lets an agent that was told to stop skip snapshots. It took two whole snapshots since the signal as proof that a new agent has the host, and excused no skip after them.

[Such an agent now takes a snapshot](../a-whole-snapshot-at-notice.md) that has overwritten one which was only staged, so the proof no longer holds with few arenas. Its author foresaw that. No run had failed.
The check now leaves those snapshots out of the count: the launch has a small budget, and its last whole snapshot was neither held nor known to be committed.

*Can a history that breaks a promise pass the new check and fail the old one?* Only one in which a new agent wrongly says that it is about to stop, in a launch with little memory, and none of that launch's snapshots since the signal was held. It loses no step. Two planted stories show that the skip is still caught with three arenas, and after held snapshots.
