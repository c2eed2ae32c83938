# The simulator took a restore of step 0 for no restore

The simulator found it, in seed 100001588 of 68592f9c with no servers.

**How it showed.** The ending `reader_out_of_reach` failed with "a restore takes over 30 s". The trace shows that the restore took 0.01 s, and returned step 0.

**Cause.** The check waited for `any(story.restored(job))`, a list of steps, and step 0 is false. The storm had left the run at negative steps.

**Replacement.** It waits for a step that is not `None`. The 30 s stay, and a restore that returns nothing still fails. The seed passes with it, on the same source.

## The verdict of a second reader

**No broken promise can pass.** The two checks differ only where the restore returns step 0 in time. One that hangs or returns nothing still fails, and the checker judges the step as it does any other. This was judged by reading.
