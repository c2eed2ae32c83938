# Checks of the simulator that a long run showed to be wrong

| Check | What was wrong | What it is now |
|---|---|---|
| deletion (seed 52003271) | A node keeps the checkpoints of a record that it has set aside, since what is unknown is not dead, and `status` says so. The check took them for garbage. | It excuses a save only on a node that has a file in `aside/` which lists that save as committed. |
| A drill's first snapshot (seed 52003627) | The drill began while an agent that the storm had told to stop still kept the last copy of a held part, since no outage may cost a held snapshot. Such an agent skips new snapshots. | Every drill first requires stopping agents to exit within 45 s, which only undisturbed ones did. One that keeps such a copy is killed, under a counted excuse. |
| fifth promise (seed 53000053, no servers) | It told newer launches by their start. An heir that had started first and joined last seemed never to have moved on. | The launch that adopted a snapshot counts as newer too (`test_a_launch_that_started_first_and_joined_last_moves_on_from_the_snapshot_that_it_adopts`). |

## The second reader's verdict

All three are accepted, from the code and their tests.

- The first excuse is as narrow as it can be. It names the node and the save, and a rotten note excuses nothing.
- The second is stricter in every drill but the undisturbed one, which gains the excuse. It needs a held snapshot that lacks a part, and a part that only stopping agents have. It would not notice such an agent that never gives up.
- The third adds only the launch that adopted the snapshot. That launch must still have a whole snapshot or a commit of its own, or the restore must return one.
