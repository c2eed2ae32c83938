# A job stops saving when its machine's address changes

An independent tester found it on real processes.

**How it shows.** A VPN drops, or DHCP gives a new lease. Every later snapshot of a job on one machine is skipped, `flush` fails, and a restart waits until its `timeout`.

**Cause.** The agent went on calling its own coordinator at the old address, and judged its health without dialling it. The mirrors' address went stale too.

**Fix.** Once a second the agent checks that its addresses are still the host's. A coordinator at one that is gone ends, and its launches start another, which the record names. The listener for peers moves, and the next status tells the leader. An agent that had only loopback moves once the host has an address.

**Cost.** A change costs one takeover. If `SHARDLINE_ADDRESS` names an address that is gone, the agent waits for it to return.

**Test.** `tests/integration/hosted/test_changing_surroundings.py`.
