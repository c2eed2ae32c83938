# A refused start took the place of an old launch's hosts

The simulator met it with seed 653467075, on 4b920a4c. The scripted cases fail on bbedc1e4 too. Nobody has shown it on real processes.

**How it showed.** A job that took snapshots had closed. A process on another host started under the same `launch` by mistake, and was refused. The next restart then waited a minute for a host that had never had anything.

**Cause.** A leader that has dropped a launch, or has not heard it, learns who its workers are from those that call. Until the stranger had left, it counted as a worker of the old launch. So the leader recorded that the launch had not ended, and put the stranger's host in place of the real one. A census then asked at the wrong address, where it could not have found a dead job's snapshot either.

**Fix.** Only a worker that has been admitted, or is on the launch's roster, reopens a launch or changes its recorded hosts (`Membership.belongs`). Who is admitted and who is refused has not changed.

**Cost.** None.

**Test.** The two tests of a refused start in `tests/simulation/cases/test_whom_a_restart_awaits.py`.
