# Fresh seeds, once parts could lie on the disks

600 seeds from 1311000 ran on e3f74dd2, with 90,336 faults. Four failed, and none lost a step or gave a wrong byte. Seed 22 of the project's own tests had failed just before.

| Seed | What happened | State |
|---|---|---|
| 22 | A rescue turned to the newer snapshot on the disks, and then back to the held one because a host was slow, for ever. | It turns only to one that it would keep. |
| 1311049 | A part was dropped while its spill waited for a slow disk, and the spill then failed an assertion. | A dropped part cannot be spilled. |
| 1311534 | With one host cut off from a server and on a slow link, a restore of an older step took over 45 s. | [Traced later](seeds-before-the-long-run.md). |
| 1311103 | After old disks, a coordinator took an intact catalog for lost. | [Traced later](seeds-before-the-long-run.md). |
| 1311095 | A snapshot was skipped although its rank had heard every outcome. | [Traced later](seeds-before-the-long-run.md). |
