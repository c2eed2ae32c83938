# A reader of "held" got the commit before a live job's snapshot

**How it showed.** In a check of the promises, a job without mirrors lost its agent and its leader together. Until its next snapshot, a reader of `"held"` got the older commit.

**Cause.** The workers gave the snapshot to a new agent, which had to seal it anew and needed the plan for that. But a new leader planned only snapshots that had no outcome. So no host could serve the part, and the reader gave it up.

**Fix.** The leader also plans a snapshot of which some part has no sealed copy. Planning every inherited snapshot would cost each change of leader seconds in a large launch.

**Test.** `tests/simulation/cases/test_unsealed.py`.
