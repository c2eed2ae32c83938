# A restart within the process

**Problem.** A tester ran a training function that raises and is called again, as under NVIDIA's in-process restarts. It opened its Checkpointer without `with`. Step 20 was held, and the second call resumed from the commit of step 3, with no warning. Each call also left 300 MB of arenas behind, for a state of 100 MB.

**Cause.** The abandoned Checkpointer's listening thread goes on answering. So the leader saw a running job, and a restore leaves a running job's snapshots alone. Nothing ever released the arenas of a launch that was fenced but not closed.

**The rule.** A launch that may save names the launches with snapshots that its process has left open. For its restores those have failed, so the usual rescue applies. Its first save has them free each arena that is not in flight, once they hear of the fence. It goes by the run and not by the rank, since a restart may renumber the ranks. Ranks that are threads share a launch, and so never name each other.

| Option | Why not |
|---|---|
| Close the earlier one when it is collected | A traceback keeps it alive just when it matters. |
| Close it when the next one opens | An evaluator that lacks `read_only` would stop its trainer. Opening must change nothing. |
| Have each worker commit its old snapshot before it restores | The first host to ask decides a restore, and that may be a spare with no earlier launch. |
| Free the arenas of any fenced launch | Built first. A test of warm restores failed: after a rewind, the new job reads the last commit from just those arenas. |

**Freeing.** Dropping an arena frees nothing, since the agent keeps it mapped. Truncating it could kill an agent that is reading with SIGBUS. So the worker marks the arena as overwritten and punches a hole in all but its last page. The partner drops its spare mirrors at the fence. The launch stays open, since a fenced one may still restore. If the program has dropped the object too, it closes, and its threads end.

**A wrong guess.** Freeing at the first save is too late on a host with room for one copy, since that save needs an arena before it can fence. So a rank that is short of memory first frees the idle arenas of its process's other launches.

**The wait has a bound.** A thread may go on with the earlier launch, and always have a newer snapshot. So a restore asks such a launch for one commit only.

**Result.** The tester's program resumes from steps 20 and 40, and has 400 MB of shared memory after each restore, however many there were.

## Replica groups

Under torchft, the tester gave each group a Checkpointer at its start, and had the first of the quorum save. When that group was killed, the survivor's first snapshot raised, since its restore was many commits old. That refusal is right: the store cannot tell a survivor from a job that has resumed from a stale step. And had the survivor joined first, the other's save would have fenced it long before.

A `take_over()` call would only have wrapped a new launch and a restore of nothing, so [the manual](../docs/recipes.md#replica-groups-under-torchft) has those two lines instead. A group that loses first place drops its Checkpointer, since `close` would stall every group for a commit. The recipe does not catch `LaunchError`, since a group's ranks hear of a fence at different steps, and only some would open a new launch. The test hands the run over four times under the real torchft, and then restarts it.
