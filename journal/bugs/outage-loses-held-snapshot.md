# An outage cost a held snapshot

> **Replaced in part.** Silent holders now get [60 s, and full disks cost no snapshot](../giving-a-snapshot-up.md).

Found by the review of 9c4015d. After an outage of 15 s or more, a restart resumed from an older step in silence, though every host was alive and still had the snapshot.

| Cause | Scripts |
|---|---|
| The leader took its own deafness for the hosts' silence. | `held_snapshot_lost_while_leader_has_no_nodes`, `short_outage_during_rescue`, `short_outage_loses_held_snapshot` |
| It counted silence from before the restore. | `held_snapshot_lost_after_network_outage`, `restart_outruns_the_returning_hosts`, `restart_after_a_network_outage_loses_held_snapshot` |
| It forgot the launch after 60 s. | `held_snapshot_forgotten_after_a_minute`, `leader_forgets_a_cut_off_job`, `long_outage_forgets_the_job`, `flush_misses_a_held_snapshot` |
| It gave up after three failed commits, or 30 s of a stuck one. | `held_snapshot_lost_to_storage_outage`, `short_node_outage_loses_held_snapshot`, `stuck_rescue_loses_held_snapshot` |
| The agents dropped the snapshot after ten minutes, even before the leader's next try. | `long_outage_loses_held_snapshot`, `rescue_backs_off_past_the_agents` |

## The fix

One rule replaces those timers: time counts against a snapshot only while the store is serving (`coordinator/launch/patience.py`). That is while the run's last commit can be read from the nodes that are up.

- A host is lost after 10 s of silence in which the store served whoever waits, with no break. For a restore, all of its own hosts must reach the leader and most nodes. Hosts check the nodes themselves (`agent/reach.py`).
- A restore goes on after five minutes of serving in which no try got further than an earlier one. Hosts report the bytes that they have uploaded. The count belongs to the failed launch, so it runs across restarts.
- The leader tells the agents in each answer whether time counts, and they free the snapshot after ten such minutes. A commit that somebody needs is tried at least every 30 s, and at once after an outage.
- The leader still drops a silent launch after 60 s, so its memory stays bounded. But the launch's record then says what it has left, and a restore or a flush takes it up again, under any leader.
- A new leader now listens to a launch whose commit is stuck, so that it can tell a live job from a dead one.
- The pin carries a warning, which every rank logs, and `status` shows it.

## Tests

`tests/simulation/cases/test_outages.py`, and the outages that the seeds draw (`tests/simulation/outages.py`).

Both checkers had passed these bugs, because their excuses copied the product's rules. A lost snapshot is now excused only if its copies were lost, were out of reach for 5 s of a restore's wait,
or met disks that took no writes for five minutes. In the simulator, a lost catalog and a restore of a missing step excuse nothing any more. In the history checker, a newer launch's save that fenced nobody does not.

On 9c4015d, 33 of the 39 scripted cases fail, and 2 of 40 seeds with drills alone break the fifth promise. The history checker with `--outages 8` finds three lost snapshots there.
`make faults` gives one of its runs three outages for each store. An outage of most nodes is a true cause for the store to refuse a rewind, so the checker accepts that refusal while it lasts.

These checks asserted the old behaviour, and were replaced:

- `test_stuck_commits.py` had a restart go back 35 s after a dead job's snapshot got stuck. It now requires that the restart waits for five minutes and then goes on, also under a new leader.
- The drill "host and partner" gave a restart 15 s from the loss, and at least 5 s of its own. Silence before the restore must no longer count, so the 15 s now run from the restart.
- Two stories of `test_history_snapshots.py` had a pause of 3 s excuse a lost snapshot. Paused hosts now need 5 s, and paused nodes excuse nothing.

## What it costs

- A restart on disks that stay full, or beside a snapshot's stuck commit, waits five minutes, where it waited about 35 s. A new leader begins that time anew.
- If both copies of a part are gone, as when a scheduler kills the agents with the job, the restart waits 10 s however late it comes. So does each read-only restore until then, and `flush` fails.
  The same holds for a job with snapshots whose hosts all went while there was no leader, since nobody knows what they had.
- Agents keep a dead job's memory for as long as the store is out. If it is gone for good, somebody must stop them.
- A launch that saves before its first snapshot makes one more write to the catalog.
- Format: a launch's record gains `takes_snapshots` and `unsaved`, and a pin gains `warning`. All may be absent. Protocol: `Watch`, `Watched`, `LaunchView`, `Flushed` and `RunInfo` change, and a job's token may `Ping` a node.
