# A stranded snapshot is no longer parked

**Problem.** A dead job's snapshot is stranded while some hosts that it needs do not reach the store. The other hosts freed their parts after ten minutes if memory was short. To make that safe, they first *parked* them: they uploaded them, and the leader kept the commit open.
An open commit is not a checkpoint, so repair, drains, the headroom, `rm` and each new leader needed a special case for it. Eight pages in `bugs/` record those patches. Five ways to lose the snapshot were still known, and parked parts could fail another run's first save.

**Options.**

- Patch the five cases. One has no patch: a new leader cannot plan an upload without the layouts of the silent hosts.
- Never free a held part for lack of memory, and let the agent move it to a local disk. That needs neither a leader nor a node.

**Choice.** The second. This step only deletes: `launch/mending.py`, three fields of messages, three timers of the agent, and the branches around them. An agent frees a stranded part only when a restart, a rewind or `rm --all` gives it up.

- The leader now says that no time counts while a snapshot is stranded, so the agent keeps one count of time and not two.
- `rm --all` still frees the snapshot of a run that has no checkpoint. It went by the open commit, and now goes by a deserted launch that took snapshots and is not fenced.
- No stored form changes. A record knew a parked snapshot only as an open save, which a new leader takes over like any other.
