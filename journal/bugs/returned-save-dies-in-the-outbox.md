# A save that had returned died with its worker

**How it showed.** The review of 9c4015d paused an agent while 400 snapshots were skipped (`returned_save_dies_in_the_outbox`). A `save` then returned, the worker died, the agent went on, and the save never committed.

**Cause.** Refusals and heartbeats had filled the socket, so the `Staged` message waited in the worker's own memory.

**Fix.** Once a quarter of the socket is unread, a worker sends no heartbeats, and holds its refusals back. They go as one message ahead of the next of another kind, so the order is kept.
In that state a long message travels in memory of its own, so the few `Staged` messages that a rank can have in flight always fit. The worker keeps the last 4,096 refusals, and no longer hangs up beyond that.

The script's own `save` is now [skipped](save-overwrites-the-held-snapshot.md), since two snapshots with no outcome and the held one have all arenas. The test leaves an arena free.
A second reader checked that. The script still reports a loss, even in its control, but its `save` returns with the outcome "skipped: all 3 arenas were still in use", so nothing was staged.
Two copies of the script have a free arena. In one, an earlier skipped save makes the snapshots leave an arena for the `save`. In the other, 400 saves are skipped and a snapshot follows.
Both lose step 1000 on 9c4015d, and both now resume from it, in two runs each.

**Tests.** `tests/integration/save/test_paused_agent.py`.

**Cost.** One more system call for each message to the agent. `Refused` has a new field.
