# A worker that connected to its agent again lost its pin, and its job's snapshot

Found by the check of the promises on 12cfd57 (`reconnect_drops_the_pin`).

**How it showed.** An evaluator had no free descriptor for a second, and hung up on its agent. The step that it was reading was deleted, and it raised `PinExpiredError`.
When a job's own restore raised in the same way, the job exited before it could say so, and its held snapshot was discarded.

**Cause.** The agent could not tell a worker that hangs up from one that dies, and the leader took that rank's restore for over.

**Fix.** A worker says `HangingUp` first, which needs no descriptor. The agent also knows when the failure was its own. Such a rank's restore counts as running for another minute, so its pin stays.
It also counts as one that may have raised, so the snapshot is given back when that minute is over or a restart has waited for 10 s, unless some rank had leave to return.

**Tests.** `test_hanging_up.py` in `tests/simulation/cases` and in `tests/integration/restore`.

**Cost.** If the worker dies after hanging up, its pin stays for a minute. One that cannot connect for longer than that still loses its pin, and raises. So does one whose socket takes nothing more, not even that message.
Protocol: `HangingUp` is new, and `LaunchMember` gains `has_hung_up`.
