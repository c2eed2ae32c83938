# A dead job's agents took ten minutes to stop once its store was deleted

**Who found it.** It was among the known issues.

**How it showed.** A job died with a held snapshot, and its folder was deleted. Its agent still ran a minute after SIGTERM.

**Cause.** [The rule for a deleted store](sigterm-waits-for-a-deleted-store.md) covered only the parts that an agent had found, and not those of its own workers. It also took a new store at the same path for the old one.

**Fix.** The rule covers every launch that has no workers left, and compares the store's marker. A mount that lies over the store's folder now counts as an outage, where an empty one passed for a deletion.

**Test.** `tests/integration/hosted/test_absent_stores.py`, on real agents.

**Cost.** A folder that was moved looks deleted. An agent with no memory folder that is told to stop then drops the snapshot at once, where it gave the folder ten minutes to return.

**What is open.** Agents that nobody stops keep the snapshot. A deletion is also the first half of putting a backup back, and of a move to another disk, so letting go would be a guess. Nor can an agent tell the deletion of a mount's root from its absence, and it has no such rule for a bucket. `test_agents_let_go_of_a_snapshot_whose_store_is_deleted` is still expected to fail.
