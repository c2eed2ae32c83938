# Two more bounds that forbade the minute for silent holders

[The rule](../giving-a-snapshot-up.md) makes a restart wait 60 s for a silent host that may have the only copy of a held part. Two checks still allowed it 45 s. Both now add `seconds_for_lost_holders`, as [the others](a-minute-for-holders.md) do. No fault, seed or check of safety has changed.

| Seeds | Story | The check now |
|---|---|---|
| 95000395, 95002075 | A crash loop's last fault takes both holders of a part. One machine has no agent in touch afterwards, so its refusals could be a firewall's. | The loop's last restart gets the 50 s if a launch that may have held a snapshot has lost hosts in two racks. |
| 95000011 | One holder of an adopted snapshot's part is lost. A host that may be its partner was lost before the leader changed. | The same. |
| 95001658 | A drill kills an agent, and with it a mirror. Before that is made again, the source is cut off with the only copy. | The host that the drill has cut off counts as lost. Alone it earns no extra time, unless it is the job's only one. |

The complaints of "memory given back" in those crash loops came only from looking while the restart still waited.

The last two tests in `tests/simulation/cases/test_one_minute.py` show both stories. In the second, the host returns after 50 s and the restart gets the held step, which a wait within the old bound would have lost.

No second reader has checked this yet.
