# An agent served a process that had a wrong token

**How it showed.** A process with the agent's user number, in other PID and mount namespaces, read the socket's name in /proc/net/unix and restored another team's checkpoint (`agent_serves_a_pod_without_the_token`). The review of 9c4015d found it.

**Cause.** Both ends of the agent's socket checked only the user number, which all trainers' pods share.

**Fix.** The first packet in each direction is an HMAC under the job token of the caller's random socket name (`rpc/host_proof.py`). That covers workers, hand-overs and benchmarks. A worker sends nothing before it has checked the agent's proof, unless the agent is in its own PID namespace and so could read its token anyway.

**Test.** `tests/integration/security/test_agent_socket.py`.

**Cost.** A new message. A worker whose agent is in another PID namespace, as in Kubernetes, cannot queue messages for an agent that is still starting. If it dies in that second, after its agent has died too, the new agent never gets its arenas.
