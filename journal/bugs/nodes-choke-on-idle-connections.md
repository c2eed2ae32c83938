# Idle connections took the descriptors that a node needed for its files

**How it showed.** The review of 9c4015d found it. A restore took the nodes to their limit of descriptors, and never finished.

**Cause.** A server accepted clients until no descriptor was left, and the hosts kept those connections in their pools.

**Fix.** Clients leave 1,024 descriptors, or three eighths of the limit if that is less. A further client pushes out a stranger, if those have over
half of the places, or else the job's connection that has been idle for longest. If all are busy, it waits. Connections with the operator's token
stay.

**Test.** `tests/integration/security/test_floods.py::test_idle_clients_leave_a_node_descriptors_for_its_files`.

**Cost.** Near the limit, clients connect more often, and a request that crosses the hang-up fails as any broken connection does.
