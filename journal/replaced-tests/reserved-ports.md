# Ports that another test could take

Two kinds of test freed an ephemeral port, and listened on it seconds later. In [one whole run](../checks/flaky-tests.md), something else had taken DCP's meanwhile.

| Test | The change |
|---|---|
| Those of DCP's `async_save` in a process, through `torch_ranks.py` and in `test_saves_at_exit.py` | DCP's `get_free_port` is replaced by `Ports.claim_any`, which reserves a port below the ephemeral range. |
| `test_an_agent_that_cannot_listen_for_peers_at_first_mirrors_once_it_can` | The port that the test occupies and then frees is reserved likewise. |

**Second reading.** A reader who did not write the changes accepts both, by reading. No assertion, limit or workload changed.
DCP's port serves only its own processes, so the race was none of Shardline's, and the save still runs in such a process. The bound method keeps the reservation for as long as the rank lives.
A reservation is a Unix socket that only `Ports` looks at. So the agent is still kept out by the test's listener alone, and must still find by itself that the port is free.
If a later torch stops calling `get_free_port`, the race comes back, but no test gets weaker.
