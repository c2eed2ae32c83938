# The leader misjudged whether the store was serving

Found by a tester of the fixes to snapshots. The rule is in outage-loses-held-snapshot.md. The tests are in `tests/simulation/cases/test_serving.py`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `flapping_node_hangs_the_restart` | With one of six nodes restarting every few seconds, a restart whose old hosts were gone waited for ever, whatever its `timeout`. | The last commit counted as unreadable from each change of a node until its next count. Each such break began the 10 s anew, and each return counted as progress. | The last count stands for as long as the domains that have gone since are within its margin. If the store really keeps breaking off, that counts against `timeout`. |
| `half_the_nodes_gone_stops_a_new_run` | With three of six nodes dead, a run with no commit whose hosts were gone could never restart. | Such a run needed most nodes. | It is also served when enough witnesses are up for a commit. |
| `dropped_large_packets_cost_a_held_snapshot` | Five minutes of a wrong MTU between hosts and nodes lost a held snapshot. | The hosts checked the nodes with small messages. | The check sends 10 kB each way. |
| `flush_ignores_its_timeout` | `flush --timeout 5` waited for 90 s while no byte was uploaded. | An upload counted as progress until it failed. | It counts as none once no byte has moved for 10 s. |

The first two were hangs that 9c4015d did not have.

## What it costs

While a rescue depends on the nodes, each host exchanges 10 kB with up to eight of them every 2 s. Protocol: `Ping` gains `padding`.
