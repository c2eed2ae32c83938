# One interface for where bytes live

**The problem.** Agents and `import` built a `SegmentWriter` themselves, and a launch on the leader read the node registry in five places. So a folder or a bucket could not hold a save without a second copy of that logic.

**The choice.** `tiers/interface.py` has two sides, since they run in different processes. A host has a `Tier`, which puts and gets. The leader has a `Keeper`, which also locates, confirms and deletes.
Repair, suspects, headroom and drains lie behind the nodes' keeper. `lint-imports` keeps agents, `import`, launches, records and the manifest cache from importing any of that.

- **Deletion takes records and not saves.** `delete(save)` would be lost with a leader that dies before it, and would miss a late writer. A durable record says which saves are dead for good, and a new leader hands over all records again.
- **One interface for both sides** was dropped, since a host cannot confirm or locate anything on the nodes.
- **The unit is the segment and not the fragment,** so a tier with its own redundancy need not code anything.

**What a folder or a bucket must still change.** `Segment` requires a parity of at least 1, and `NodeSet` and `Placement` are in the messages, where such a tier would leave them empty. `LeaderContext`, `Leader`, `ls`, `verify`, `status` and
the operator's verbs name the nodes, and `agent/reach.py` pings them. `tiers/choice.py` is where a host would choose by the store's address.
