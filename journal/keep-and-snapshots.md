# `keep` waits for a held snapshot of its step

> **Replaced in part.** `keep` now asks [the census](a-census-of-the-holders.md#the-verbs) and waits for no silent host if another remembers, and after a rewind [the kept step makes way](a-kept-step-makes-way.md).

**Problem.** After a rewind, a job made step 3 again. Its snapshot was held, so the hosts dropped that of step 2. An operator then kept the old step 3, which the snapshot would have replaced. When the workers died, nothing since the rewind could be committed.

**Options.**

- Keep the snapshot before, whenever the newest names a step that the run has. That takes the arena which lets a commit run beside the snapshots, it still loses a held snapshot, and the operator may keep both steps.
- Let the snapshot replace the kept step. That breaks what `keep` has just promised.
- Order the two. A snapshot that comes after the `keep` fails before it displaces anything, as it did already. A `keep` that comes after the snapshot waits until the job has moved on, which is one step.

**Choice.** The last (`coordinator/launch/keeping.py`). Neither promise is broken. If the job dies during the wait, its snapshot replaces the old step, and `keep` says so and does not keep the new one in its place.
A snapshot that arrives while the `keep` is being stored waits for that. Making it queue for the record's lock would have been shorter, but would stop a job that redoes steps from holding snapshots in an outage.

A new leader does not know what silent hosts hold. So `keep` waits for them too. A first version did that only for steps beyond the latest, but a job that rolls back with no rewind makes earlier steps again.
If the hosts are gone for good, a restart or a rewind ends the wait. A snapshot can then be barred only if its hosts return after they were given up.

**Tests.** `tests/simulation/cases/test_snapshots_of_kept_steps.py`.
