# Restoring into a state that has changed

> **Replaced in part.** A launch's own pin [no longer rolls its snapshots back](a-restore-only-reads.md).

Real trainers restore into states that differ from the saved one. Megatron pads its vocabulary to the tensor-parallel size, an evaluator wants float32 weights as bfloat16,
and a model gains a head. A restore used to stop at the first such name, and no public call said what a checkpoint holds.
These choices were made by reasoning about what could go wrong. None of them was a matter of speed, so nothing here was measured.

## `describe` begins the restore

All ranks must get one answer, and the restore that follows must read that same step, even if another job retires it meanwhile.

| Option | What goes wrong |
|---|---|
| Ask the leader without a pin, as `shardline show` does. | Two ranks may see two steps. |
| Pin, release, and let the restore name the step. | An evaluator beside a job with `keep_last=1` loses the step in between. |
| Always pin under a second, read-only launch. | A reader does not wait for all that a restart waits for, so it could describe a step older than the rescued one. |
| **Make the restore's own pin early, and keep it.** | A launch's own pin rolls its uncommitted snapshots back. |

We chose the last, since it needs no new message. Its flaw was found on reading `why_undone`: `snapshot(100); describe(); close()` would have lost step 100 in silence.
So a launch that has taken snapshots looks through a read-only launch instead, and its next restore names the step. That restore can fail if the step has been retired, but it cannot read another.
Only if the run had no checkpoint is there no step to name, and the restore then reads a snapshot that has been committed since.
At first `describe` also waited for a save in flight, so that its answer would include that step. The history checker paused a rank in that wait, while the other rank restored and saved,
and the sound job was stopped for unequal restores. So `describe` now tells the leader at once, as a restore does.
A `describe` that no restore follows ends at the next save, and does not count as having resumed.

## The worker converts, and the store does not change

Casting, renaming and resizing all rewrite the boxes that a worker asks for, and a cast then converts from a buffer. Agents, the planner and the stored bytes know nothing of it.
The price is that a rank holds its cast tensors twice until the restore ends. Converting each block as it arrives would avoid that, but blocks cut through items, and the copy loop is in C.

- Only floats may lose precision. A step counter that is cast to a narrower integer would wrap in silence, so that is refused.
- `rename` maps saved names to new ones. We first planned the other direction. But an optimizer's state is built from the list of saved names, and a function cannot be inverted to make that list.
- A dict's key that matches nothing is an error. With `missing="skip"`, a dict written backwards would otherwise restore nothing and succeed.
- The first test of a renamed module with its optimizer failed, because the saved groups list their parameters by name. Those names now follow the renaming of the moments, and not of the weights. Otherwise a parameter could be matched and get no moments.

## Unexpected names are judged by each rank

No single stage of a pipeline asks for every name. Only the leader could tell that nobody asked for one, and for that every host would have to send it 14,400 names at each restore.
So `unexpected` compares with the rank's own state, as `load_state_dict` does. The likeliest slip, `"raise"` in a pipeline, fails loudly.

Without options a worker does not list the checkpoint at all, and its agent reports every mismatch in one error. With them, the agent asks the leader once for all of its workers.

## What careless programs found

Random layouts, also under killed and paused agents, nodes and leaders, gave no wrong byte. The defects were where an option met an optimizer, or where we had trusted a library.

- NumPy calls the casts from int64 to float64 and from uint8 to float8 safe, and both round. An integer now has to fit the float's mantissa.
- A model that was cast to bfloat16 got its moments in float32, and Adam's first step raised. A fresh optimizer's moments now follow their parameter's dtype, as they did its shape.
- With `missing="skip"`, an optimizer that the checkpoint lacked was emptied, because its state is built from the list of saved names.
- The kept names of an optimizer's parameters outlived a swap of two modules, so each was saved with the other's moments. Each save now checks that a name still stands for its parameter.
- An empty flat range was an empty list, which inside an object or another list is a plain value. It is now an empty box.
