# One interface for where bytes live

**The problem.** Agents and `import` built a `SegmentWriter` themselves, and a launch on the leader read the node registry in five places. So a folder or a bucket could not hold a save without a second copy of that logic.

**The choice.** `tiers/interface.py` has two sides, since they run in different processes. A host has a `Tier`, which puts and gets. The leader has a `Keeper`, which also locates, confirms and deletes.
Repair, suspects, headroom and drains lie behind the nodes' keeper. `lint-imports` keeps agents, `import`, launches, records and the manifest cache from importing any of that.

- **Deletion takes records and not saves.** `delete(save)` would be lost with a leader that dies before it, and would miss a late writer. A durable record says which saves are dead for good, and a new leader hands over all records again.
- **One interface for both sides** was dropped, since a host cannot confirm or locate anything on the nodes.
- **The unit is the segment and not the fragment,** so a tier with its own redundancy need not code anything.

**The second tier** is [a folder or a bucket](bytes-in-a-folder-or-a-bucket.md). It has no nodes, so it leaves `NodeSet` and a `Placement`'s holders empty, and its segments have k = 1 and m = 0.
