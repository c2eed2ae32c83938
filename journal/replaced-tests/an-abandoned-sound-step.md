# The check of "sound" forgot that a retired step had been abandoned

**The run.** In seed 613285336 an operator rewound from step 4 to step 3, and a later commit retired step 4. The check said that the newest sound step had gone. The seed's replay took another course, from a restore that was 6 ms slower. Sixteen more replays all agreed with each other, also after other seeds in one process, so the cause of that difference is not known, and the commit's own record was never seen.

**The fault of the check.** It lets an older sound step stand in for one that the run has gone back from. But it looked that up in the record after the commit, which no longer lists a retired step as abandoned. It now looks in the record before. With a NaN in step 5, the product keeps step 3 and retires step 4, as it should, and the old check would say just what it said. That is inferred from the trace and the code.

**Can a history that breaks a promise pass the new check and fail the old one?** No. Some sound step must still stay, and an older one will do only for a step that a rewind has abandoned.

**A second run that did not replay.** In a process that had run many other tests, seed 1 of the snapshot drills once had another digest than it has in a new one, and the next run in that process had the usual one again. The census's test now runs both of its stories in new processes. [The likely cause of both](../bugs/a-seed-that-did-not-replay.md) was in the simulator's locks.

A second reader agrees with the check's change: a sound step must still stay, and only the record that is asked has changed. The seed's own record was never seen, so it is not proved that this was its cause.
