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
