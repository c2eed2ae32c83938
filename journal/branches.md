# Keeping the step that a branch starts from

A fork that crashed before its first commit found its parent's step retired. The step must stay while no process of the branch lives, so a pin, which expires, will not do.
In a folder or a bucket the two runs have separate records and coordinators, and no write changes both.

| Design | Why not |
|---|---|
| Copy the step | It takes a checkpoint's room and time for each ablation. |
| List the parent's checkpoint in the branch's record | Every deletion would have to read all runs, and could race with a new branch. |
| `keep` the step, and have the branch release it after its commit | A crash between the two writes keeps it for ever. So does deleting the branch's folder by hand. |
| **The parent lists the branch, and looks at the branch's record before it retires or removes anything** | Chosen. The others were ruled out on paper. |

The branch's record gets a random id before the parent lists it under that id. So any later look that finds another id, or a checkpoint, proves the entry spent. A record that cannot be read proves nothing, and the step stays.
Servers use the same code, with both records at hand.

The entry holds the checkpoint itself, as a pin does. Refusing the parent's save of that step would have let an ablation stop the main run after a rewind.

The ranks read the step as a read-only launch of the parent, inside a restore of their own run that has found nothing. So the rule for a first save needed no change.

Joining and restoring a small state took 272 ms for a branch against 200 ms for a plain reader on servers, and 256 against 149 ms in a folder. Those are medians of 7, with one rank, on two cores of a busy machine.
A parent with branches reads their records at each commit, for at most 3 s. That was not measured with many branches.
