# Dead connections after a power cut

**Problem.** A machine that loses power closes no connection. If it had acknowledged a request, the client has nothing to send again, and so never draws the reset that the rebooted machine
would answer with. Restores and repair waited out their 30 s of silence for nodes that were back in 2 s. The simulator then showed that saves did the same. Readers of a peer did not, since they leave a silent home after 2 s.

**Options.**

- *A shorter silence.* Not built. [On slow links](slow-links.md) a live node can be silent for many seconds, and giving up on it loses a place in its queue.
- *A rule in each caller.* The reader, the writer and repair would each need to learn that a node has restarted. Only the leader knows that.
- *TCP keepalives,* which I chose. They end only connections that are really dead, for every caller at once, and a paused server's kernel still answers them. They are sent every 2 s, and only during a
  call, since a node may have idle connections from thousands of hosts. The kernel sends none while data is unacknowledged, so the pause between retransmissions is capped at 3 s too. That takes Linux 6.15.

| Real processes, with the closing packets dropped by a firewall | Before | After |
|---|--:|--:|
| A restore ends, after three nodes are back | about 30 s | 0.4 s |
| The margin is whole, after the node under repair is back | about 30 s | 2.6 s |

**A wrong guess.** I expected keepalives to cure repair too, and it still took 30.8 s. My reading is that the firewall in that trial drops only the FIN, so the killed process's socket lives on in the kernel and answers
keepalives. A real power cut leaves no such socket, but a firewall or a proxy can do the same. Repair would also have held the failed fragment back for 5 s. The leader's surveys already tell it when a node has restarted,
so repair now cancels that node's rebuild and starts it again at once.

The simulator's network models the keepalives (`tests/simulation/cases/test_power_cuts.py`), and `tests/contract/test_network.py` checks them on real TCP.

## The limits in detail

- A save, a restore or a repair that waits for a node which has lost power goes on within 5 s of the node's return. On Linux before 6.15, a request that was sent
  during the outage can wait longer, up to 30 s in all.
