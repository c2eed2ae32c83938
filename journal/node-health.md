# A node's health is concluded once

**The problem.** The leader kept a dozen flags for each node, and the list of nodes for the hosts, repair, the collector and the manifest writer each combined
them in its own way. So readers and repair were never told of a node that the hosts had blamed.

**What was done.** `conclude_health` is a pure function from the evidence on one node to a state, a sentence, and what saves, repair and restores may use the node for.
Hosts get one `NodeRow` for each node. No threshold changed. Three behaviours did:
- Restores and repair turn last to a node that is suspect, late or has a slow disk. For readers it still comes before a damaged fragment and a node that is down.
- Hosts go around a node that has missed three polls, where the stripe stays as wide. Only the manifest writer did that before. As with lateness, this counts only while most nodes
  do answer. Otherwise a leader that had stood still would call every node suspect, and send each host a new view twice.
- `status` names the state, and says why a node is suspect or late.

**What failed.** The first version built the evidence of every node on every call. With 512 healthy nodes, on a busy machine:

| | Before | First version | Now |
|---|--:|--:|--:|
| `Fleet.node_set`, called in each round of a launch | 0.6 to 1.1 ms | 3.2 ms | 1.0 ms |
| `Fleet.nodes_version` | 0.06 ms | 0.8 ms | 0.1 ms |

Now a node that shows no trouble at all is healthy without further work.

**Not measured.** What it gains a restore on a real network to read a suspect node last. It has to decode parity instead.
