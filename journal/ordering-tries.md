# Tries are ordered, and not inferred

## The problem

Rank 0 saves step 10 and rank 1 leaves it out. The job rolls back, reaches step 10 again, and rank 1 saves. That call must not join rank 0's first.

A Checkpointer's own restores are counted in each attempt, which settles it. A rollback through another object was inferred: each rank counted the restores of every launch in its process, by thread and in fractions,
and the leader compared the counts since the last save that it believed sound. An evaluator makes the same calls as a rollback, so this failed both ways. Three kinds of sound program lost saves, two of them for good, and tries could still mix.

## The options

| Option | What comes of it |
|---|---|
| Count every object's restores in the attempt | An evaluator on one rank stops all saves. |
| Tell evaluators from rollbacks by counts and threads | That was 2346c71. |
| Hash what each rank has restored | Both programs restore the same step. |
| Abort the incomplete saves at once when another object restores | An evaluation right after a save nearly always costs that save. |
| Have the restore wait until the save has all its ranks | Chosen. |

## The rule

A restore through another object does not return while its process has a save of that run which another rank could still join (`worker/tries.py`).
It waits before it chooses its step, so that an error leaves the arrays alone, and again at its end, for a save that another thread has made meanwhile.
After 30 s it withdraws the save, and waits to hear either that it has failed or that it had all its ranks. If the store says neither within `timeout`, the restore raises.

**Why that is enough.** Let rank A make a first try, and rank B a second. B's call comes after a training step that follows the rollback, and that step needs A, so it comes after A's restore has returned.
By then A's save has failed or has a call from every rank. In both cases B's call cannot become part of it. No clock enters this. The 30 s decide only whether a slow rank costs the save.

Ranks need not train together if they open their reader together. A read-only Checkpointer of several ranks waits before it joins, and no rank is admitted until all have joined.
At first writers waited there too. A new launch could then not replace an old one in the same process whose agents were frozen, though its first save fences that one anyway.

**The leader decides a withdrawal.** The agent cannot drop a snapshot by itself, since the leader may just have called it held and released the one before.
The withdrawal travels in the same status as the host's report and its mirror, so the leader has it before it can commit or hold the step with that host's help.
If the missing ranks are in touch, the failure counts against the program, as it would at the deadline. Otherwise a rank that never saves would stop the checkpoints in silence.

**Going back to an earlier step.** A rank that saves an earlier step again also withdraws its incomplete later saves. The first version failed those outright.
That was wrong: ranks that all save step 10 and then step 9 lost step 10 whenever one was slow. So each call now names the rank's call before it, and this withdrawal holds only if the ranks have come to the save from different calls.

**`generation`** is part of the attempt. A save that lacks a rank fails at once when that rank stages a higher generation. A lower generation is not refused, since a last `commit` that forgets the argument on all ranks is sound.

## What no store can know

A store sees calls, their arguments and their order. If two programs make the same ones and need different outcomes, it must fail one of them.

1. **A rollback from memory.** In the first program, rank 0 saves step 10, and a slow rank 1 saves it later. In the second, rank 1 leaves it out, both go back from memory, and rank 1 is the first to save step 10 again.
   Up to the commit, each rank has called `save(10)` once in both, and any bytes are possible in both. The first must commit, so the second does. A limit on the delay would fail only one program or the other, since a rollback can be quick and a rank slow.
2. **A rollback through another object, by ranks that do not wait for each other.** Rank 0 saves step 10. Rank 1 restores through its reader, and saves step 10 before rank 0 has done anything more.
   If that read was an evaluation, the save must commit. If it was a rollback, it must not. This also holds for an open reader of all ranks, if only some may read through it. 2346c71 refused both programs there, and now both commit.
   The sound program need break no rule: rank 0 may make its own read after its save. `test_an_evaluator_of_all_ranks_may_read_before_one_rank_s_save_and_after_another_s` is that program.
3. **A save between `restore` and the program's own `load_state_dict`.** The save gets restored tensors and a plain value that was not restored. So does the save of a program that restores its weights and changes its learning rate on purpose.

A different `generation` makes the calls differ in the first two. In the third, the checkpoint holds exactly what was passed.

A second reader has checked these three. The first two rest on a save using no collective, so that a rank cannot learn what another has left out.

## What it costs

An evaluator waits for the slowest rank's `save`, though not for the upload. A rank that is over 30 s later than an evaluator loses that save.
One thread that plays all ranks, as tests do, cannot read between two ranks' saves any more.

## The second reading

A second reader checked the argument against `worker/tries.py`, `choosing.py`, `flights.py` and `launch/barrier.py`, and found that it holds. The wait runs before the step is chosen and again at the end. A save that is withdrawn while it is still copying never reaches the agent, and any other stays joinable until the leader has answered.
The argument needs the rollback to go through a Checkpointer of the same store and run, in the process that saves. Any other is a rollback from memory as far as the store can see, and needs `generation`.

## The verdict of a second reader

**Case 2 holds with its twin.** The two tests make the same calls in the same order up to the outcome, and differ only in bytes that either program might save. To hold the commit back until rank 0 has read would not help, since the sound program waits for the outcome first.
