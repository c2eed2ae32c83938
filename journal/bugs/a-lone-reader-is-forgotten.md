# A reader on full storage is forgotten after its agent's death

The history checker found this, once, in a folder. **It is open.**

**How it shows.** Two ranks joined while the disk was full, and so as a launch each. Their agent was killed a second later. One rank's next restore raised `LaunchError`, saying that the store had forgotten its launch. The new agent had begun two private coordinators and a leader within 0.1 s.

**Cause.** It was not traced to its end. A private coordinator lays only its own launches over the stored record, so the new leader may have dropped this one from under it. That code is as it was in 2221d449.

**What to try.** Script that order in the simulator, and begin only one private coordinator for a run.

**Test.** There is none yet.
