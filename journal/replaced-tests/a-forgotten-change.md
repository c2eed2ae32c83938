# Taken back: a forced recovery when a run's change is forgotten

Seed 96002795 failed on 700421af, since the store did not serve after one old and one empty disk. At first the check was blamed. The simulator's operator forces a recovery for [a forgotten term](a-forgotten-term.md), and was made to do so also if no voter had a change of a run that a majority had stored. The argument was that such a store has no majority.

## The verdict of a second reader

Can a history that breaks a promise pass the new check and fail the old one?

**Yes, so the change must go.** A node that comes back with an old or empty disk is promised to catch up. Here the catalog is intact and all nodes are up, and the store stays down until an operator forces a recovery. The old check failed that history, and the new one passes it. Its story belongs with the open bug, as an expected failure.

## What was done

The check is as it was, and [the store was fixed](../bugs/a-forgotten-change-stops-the-store.md).
