# Ranks heard different outcomes of one snapshot

> **Replaced in part.** A new leader no longer decides anew after a minute, and [tells no outcome that is in doubt](../held-only-when-known.md).

This is fixed for a host that is silent for up to a minute, and open beyond that.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Rank 0 heard `held`. The leader changed while its host was cut off for 30 s, and rank 1 heard `staged`.

**Cause.** Only the silent host knew the old leader's decision, and the new leader made its own after 10 s.

**Fix.** A new leader tells no outcome of a snapshot until it has heard every rank's host, or has served the others for 60 s (`Intake.awaits_witnesses`). A job that has lost a worker, or whose agents must stop, waits only the 10 s, so a restart is as fast as before. Nor does a whole snapshot wait longer with `mirror=False`, since it can only be `staged`.

**Test.** `test_all_ranks_hear_one_outcome_of_a_snapshot_across_a_change_of_leader` in `tests/simulation/cases/test_unshared_outcomes.py`. Its case of 90 s is a strict expected failure.

**Cost.** If a host is lost together with the leader, the other ranks wait 60 s for an outcome in place of 10, unless a worker exits.

## What is open

A host that stays silent may be lost, so the others must get an outcome without it in the end. What it has heard can then differ.

- For `skipped` against `failed`, no fix is possible. A rank skips by itself and at once, as the third promise demands, also while it is cut off. The leader sees the same whether that rank has skipped the step or its copy has failed. Both outcomes say that nothing was saved.
- For `held` against `staged`, a fix would make each decision outlive its leader before any rank hears it. A write to the catalog would end the promise that snapshots are held while etcd is down. A second round among all hosts would add a round trip to every snapshot, and would still need the catalog whenever a host is silent. I have built neither.
