# Two more bounds that forbade the minute for silent holders

[The rule](../giving-a-snapshot-up.md) makes a restart wait 60 s for a silent host that may have the only copy of a held part. Two checks still allowed it 45 s. Both now add `seconds_for_lost_holders`, as [the others](a-minute-for-holders.md) do. No fault, seed or check of safety has changed.

| Seeds | Story | The check now |
|---|---|---|
| 95000395, 95002075 | A crash loop's last fault takes both holders of a part. One machine has no agent in touch afterwards, so its refusals could be a firewall's. | The loop's last restart gets the 50 s if a launch that may have held a snapshot has lost hosts in two racks. |
| 95000011 | One holder of an adopted snapshot's part is lost. A host that may be its partner was lost before the leader changed. | The same. |
| 95001658 | A drill kills an agent, and with it a mirror. Before that is made again, the source is cut off with the only copy. | The host that the drill has cut off counts as lost. Alone it earns no extra time, unless it is the job's only one. |

The complaints of "memory given back" in those crash loops came only from looking while the restart still waited.

The last two tests in `tests/simulation/cases/test_one_minute.py` show both stories. In the second, the host returns after 50 s and the restart gets the held step, which a wait within the old bound would have lost.

## The verdict of a second reader

As first written, **yes**. In these histories a restart waits a minute for nothing, though the store must go on without data that can be recomputed. Each fails the old 45 s and passes the new 95 s. They come from reading, and none was run.

| What passes | The narrower check |
|---|---|
| A job with `mirror=False` loses hosts in two racks, or its only one. It never held a snapshot, but a new leader or a call with no outcome makes `may_be_held` true. | Only a launch with mirrors earns the 50 s. |
| In a crash loop, bits flip on hosts in two racks, or on a job's only host. They count as lost, though all answer. | At least one of the losses must be no rot. |
| A drill kills an agent, the mirrors are made again, and then another host is cut off. Every part has a copy in reach. | That host counts only if it has the only copy of a part that may be held. |

The checks now have all three conditions. No wrong step or lost snapshot passes, since the checks of safety are unchanged. The two stories in `test_one_minute.py` do need the minute.
