# Following a run

An evaluator that polled `steps()` saw 10 of 20 commits, and twice lost a race with retention. Its trainer committed every 0.2 s, and it took 0.6 s for each step.

## The options

| Design | Why not |
|---|---|
| Poll `steps()` and pin ahead | Ranks see different lists, and a step can go between two polls, or while the loop's body runs. |
| A queue of unread commits in the launch's record | A reader that may not write has no queue, and one that was given up as dead has lost its place. Each would need a second mechanism. |
| Let the leader hold a restore until there is a commit | The leader answers restores in order, so one that Ctrl-C had abandoned would block the launch's next. |
| Order commits by their serials | A serial is given when a save opens. An adopted snapshot can open later than its heir's save, and commit earlier. |

These were ruled out on paper, and none was built.

## What was built

Commits are numbered. A follower's workers pass a cursor with an ordinary restore, and the pin answers with the next commit, so all ranks agree as they always do, under any leader.
The agent waits before it asks, for as long as the view says that this cursor has nothing to read. A waiting follower therefore writes nothing.

The record notes the cursor only so that retention can spare steps. That note ends as a pin does. It also counts the commits that were due, which gives the exact number that a follower skips.
Without the note, gaps in the numbers show that commits have gone, but not their steps. The warning then says "may".

The step that a follower is at is spared beside the next 16. Otherwise `keep` after an evaluation would lose the same race again.
A follower that is more than 16 behind keeps the oldest, as the interface asks.

A forced recovery can lose commits that a follower has read. Their numbers were then given out again, and the follower passed over as many new steps in silence. So the numbers now jump at a forced recovery, as the serials do, and the gap gives each follower one warning.

## What it gains

The same pair now sees 20 of 20. A follower that waits has a small state 54 ms after the trainer's `commit` returns on servers (at worst 137 ms of 20), and 52 ms in a folder (124 ms). That was one run on two cores of a busy machine.

## A follower of "held" when the job goes back

An independent tester once saw `follow(held=True)` repeat a step after a lost host. The manual promised "each newer one, and none twice", and also the newest "whenever that changes". After a failure those two disagree.

Three places decided what was news, each by its own test: the leader before it answered, the pin, and the worker before it yielded. They compared saves and never steps, and a lost launch's snapshot counted as replaced by anything. So the follower got the last commit again, and then each step that the restart made again.

**The rule** is one function, `next_held`, and the pin carries its answer. A step is news if it is higher than the follower's, or if the job meant to go back. That is so after a rewind or a removal, for a later save of the same launch, and for a step below the last commit, to which no failure leads.

| Option | Why not |
|---|---|
| Yield each new save, and only never an old one | An inference worker would go back to weights that are worse than those it has, and see its steps twice. |
| Yield only higher steps | After a rewind it would serve the diverged weights until the job had passed them, and after `overwrite=True` perhaps for days. |
| Tell a rewind from `Run.turns` | Equal turns are folded, and a restart within the process keeps its job's number. So the run counts its `takeovers`. |

The cost is that a follower waits while a restart makes the lost steps again, which is at most `commit_every`. A new launch that names the last commit looks like such a restart, so it should pass `rewind=True`.

A follower whose snapshot was overwritten before the run's first commit raised `RefusedError`, as a plain restore must. Its pin now goes into a round with nothing to read, and the loop waits for the next snapshot.

`tests/simulation/cases/test_followers_of_held.py` loses the host, and `tests/unit/test_following_held.py` lists the cases.
