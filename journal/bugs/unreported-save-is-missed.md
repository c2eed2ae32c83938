# A restart and `flush` missed a save that the leader had not heard of

Found by a tester of the fixes to snapshots (`restart_outruns_its_own_hosts_save`, `flush_misses_a_cut_off_save`), and by the author of the rule for outages.
Every rank's `save` had returned while the hosts were cut off, and the job died. A restart went back behind that save in silence, and `flush` exited with 0. The save then committed.

The leader waited only for saves that it knew of. A new leader waited for the hosts of a launch without snapshots, but only for 10 s from its own start.

## The fix

A save that all ranks have staged is known to every host. So a restore or a flush waits until some host of the launch has reported all that happened before the wait began, or until the hosts count as lost by the usual rule.
The leader ends the hosts' held calls as the wait begins, so a live job answers within a round trip. `flush` also waits for the hosts that a partly reported save lacks, and fails if they stay silent.
The leader keeps a launch whose hosts all fell silent at once for up to ten minutes, since they keep a save until its deadline.

`flush` also exited with 0 when the newest snapshot had been given up before it came. It now fails, until a newer launch has saved.

The tests are in `tests/simulation/cases/test_serving.py`.

## What it costs

If a job's agents are all killed with it, and none has reported a worker's end, the first restart within ten minutes waits 10 s. So does the first restore of each read-only launch before it, and `flush` fails meanwhile.
At first every one of a reader's restores waited, which with a slow change of leader brought two restores to [the edge of the simulator's bound](../replaced-tests/a-readers-second-wait.md). Each still waits if the hosts may hold a snapshot that the leader lacks.
A save with a `save_deadline` above ten minutes is not waited for after ten minutes of silence. Each restore beside a live job sends that job's hosts one more view. Protocol: `LaunchView` gains `summons`.
