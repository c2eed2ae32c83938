# A run's folder that is away for a moment ends the job

It was a known issue. An independent tester showed on real processes that it also loses held snapshots.

**How it shows.** The run's folder is moved away for 0.3 s. `save` or `snapshot` raises `LaunchError`, and the restart loses the held step.

**Cause.** A missing run counted as a removed one. The agent hosted a private coordinator of an empty run, which fenced the launch, and the agent dropped its parts. An upload failed at once, or made the run's folder anew.

**Fix.** Only a record ends a launch. `rm --all` leaves records, so a run with none is an outage, also for a reader that has seen a checkpoint of it. An upload waits for the store's or the run's folder as for a service that fails, and makes none in its place.

**Cost.** After `rm -rf` of a run, its job's saves fail only at their deadline, one that was uploaded already stays in doubt, and its agents keep a held snapshot until a new job begins that run. Each new file of a save costs one more look at the run's folder.

**Test.** `tests/simulation/cases/test_stand_ins.py`, whose three expected failures now pass, and `tests/integration/hosted/test_changing_surroundings.py`.

## Two faults of this fix

Two older simulated cases failed with it.

- **A restart lost the held snapshot.** A new agent looked for the run before it left its card. On a slow mount that then broke, the card never came, and the restart did not find that host. The card now comes first again, and the folder itself refuses one for a run that is away. The case is "mounts that break" in `test_late_hosts.py`.
- **A restart waited over ten minutes** if only some hosts lacked the folder. Their uploads waited five minutes in silence, and the restart's five began after those. An upload now waits one minute for a folder. So a longer absence fails a `save` that is being uploaded, while a snapshot's commit is tried again. The case is in `test_lost_mounts.py`.
