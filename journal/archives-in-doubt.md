# An archive keeps whatever is in doubt, and gets every marked step

**The problem.** An archive mirrored its store's releases, so it had to tell a released step from a lost one, and a descendant from a fork. [The record of descent](descent.md) for that had grown to seven fields of the run, and each fix had an exception. Five known losses remained, each with a failing test:

- A `copy` from a backup let that backup's job in, and retention took the work that it had missed.
- A rewind past a lost step retired the only copy.
- A kept step that was lost before its mark arrived could be replaced.
- A best step that fell between two copies was never archived.
- `close` trusted its memory of the last copy, and so missed an archive that had been put back.

## The rule

Before each copy, the store notes a random id, and the archive notes the last id that it has heard. Any other change of the archive's latest clears that. The store's note says what has become of the run since.

| The store's note for the archive's id | The archive |
|---|---|
| Unbroken | Follows the store's retention and releases. |
| Turned, by a rewind, a lost step or a copy | Keeps all that it has. A new save of a step may replace it, as in the store. |
| Moved: the run began as a copy of the archive's latest | Keeps its kept and spared steps, which the new store never had. |
| None: a backup, another run, an older format, or the loss of a kept step or of the highest | Keeps all that it has, and lets no save replace a step that the store does not list. It refuses the job while that has no step as high as its latest. |

After that one copy the bond is unbroken again, so each such event costs one set of steps. A plain `copy` that becomes the latest likewise leaves to `rm` the target's steps that its source lacks.

After each copy of the latest, the hosts copy every kept or spared step that the archive lacks. `close` has that pass made once more, copies the latest again if it has gone, and raises if anything is absent. An earlier release left such steps out, because they once filled a small archive. That is an error which loses nothing, and a silent lack of the best step is a loss.

## The options

All but the chosen one were judged by reasoning.

| Option | Why not |
|---|---|
| The store remembers the last checkpoint that it has archived | A job that is killed between the archive's commit and that note leaves doubt, so ordinary restarts would fill the archive. The note must come before the offer. |
| Note identities of checkpoints, and no random ids | A `keep` reaches the archive without changing its latest. A backup from before that `keep` would then release the step. |
| Never release a marked step from afar | Transformers, torchtitan and Lightning spare every save for a while. Since the archive now gets every spared step, it would grow at each copy. |
| Keep the lines, and clear them at a rewind or a loss | It needs no write in the store. But a store that is put back under a live job goes on in its line, and would release the kept steps that it has missed. |
| Mark doubtful steps as an operator's `keep` does | A job that is rewound could then never archive its last step again. So doubt is a mark of its own, which says whether a save may replace the step. |
| Let every store in, with a warning | A job whose scratch space was wiped would begin at step 0 and become the archive's latest. Comparing the steps keeps that refusal, and needs no descent. |
| Treat a run that was copied back as unknown | A site that fetches its run at each restart would leave `keep_last` steps behind each time. Hence "moved". |

The earlier page rejected a note in the store, since that may be full or read-only. A job's copy already writes its pin there, and the verb `copy` writes no note.

The archivist reads the archive's id before it pins its step, and the archive takes the offer only if that id is still its last. So a slow copy cannot follow a newer one, which descent used to prevent.

## What it costs

- One more write of the run's record for each copied step.
- Room, until an operator runs `rm`. A run that fetches itself back at each restart leaves its spared steps each time, as it did before.
- A stale store that has overtaken the archive becomes its latest, with a warning. It destroys nothing.

In `tests/unit/test_doubts.py`, a run makes 1,489 commits in as many launches, with a trainer's rotation, half its copies broken off and an outage of 400 steps. Its archive never has over six steps. In the simulator, 60 kills at random moments of back-to-back copies left no step in doubt.

**A wrong guess.** A `copy` below an archive's latest seemed to need no doubt, since the manual said that retention takes such a step first. The simulator's travels found otherwise in 2 of 200 fresh seeds: the step came from a third store, and the archive's own store, which had never had it, retired it. Such a step now stays.

## What testers found

- **The job that rewound was never warned.** Its constructor had looked before the rewind, the archivist wrote only to the agent's log, and the next job found the bond unbroken. The archivist's report now carries the warning to rank 0. That also covers a loss or a backup under a running job.
- **A small archive filled up with no word of why.** A failed copy now names the steps in doubt and `rm`. It does so for any failure but a refusal once the archive has been read, since each kind of store reports a lack of room in its own way.
- **The step that a rewind went to lost its doubt,** but only if it was copied again before the next commit. Nothing was lost, since the store had just shown that it had the step. It now keeps the mark, so the manual's rule has no exception.

## `rm --lost` of the latest

It made the newest step the latest that no rewind had gone past. A step that `copy` had brought back counted as such a one, so a job passed over it. Nothing tells whether the operator wants that step, so the verb now asks for a `rewind` if the highest remaining step is of either kind. That rewind costs the archive nothing any more.
