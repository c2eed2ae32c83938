# An agent that started before the store's name resolved never mirrored

**How it showed.** One of three service agents started two seconds before the name resolved. No snapshot was ever held on any host, and the loss of another host cost every step since the last commit (`agent_started_before_dns_never_mirrors`). The review of 9c4015d found it.

**Cause.** The agent tried once to listen for its peers, and the ring of mirrors needs every host.

**Fix.** It tries again every second, and then tells the leader its address. That also covers a range of ports that was full, and agents that workers have started. The warning now names the mirror.

**Test.** `test_an_agent_that_cannot_listen_for_peers_at_first_mirrors_once_it_can` in `tests/integration/save/test_agent_process.py`.

**Cost.** None.
