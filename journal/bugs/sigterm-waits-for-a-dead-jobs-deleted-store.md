# A dead job's agents take ten minutes to stop once its store is deleted

**This is open.** An independent tester found it.

**Cause.** [The rule for a deleted store](sigterm-waits-for-a-deleted-store.md) covers only the parts that an agent has found in its folders, and not those of its own workers.

**What was tried.** Commit 376ac3ec applied that rule to every launch with no workers left, and real agents then stopped at once. But a deletion is also the first half of a move, or of putting a backup back. An agent with no memory folder then dropped a snapshot that it would have committed a moment later. That traded a wait for a loss, so it was taken out.

**Test,** expected to fail. `test_agents_let_go_of_a_snapshot_whose_store_is_deleted`.
