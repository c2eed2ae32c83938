# A worker whose clock differed from its agent's could not save

**How it showed.** A tester who recorded the clients ran a trainer in a time namespace, as a container that was restored from an image has (`worker_clock_fails_every_save`).
An hour behind its service agent, every save "passed its deadline" at once. An hour ahead, a save that lacked a rank stayed open.

**Cause.** A worker sent its deadline as a time on its own monotonic clock, and the agent read it on its own.

**Fix.** Each process reads how far its clock is from the host's in `/proc/self/timens_offsets`. The worker tells its agent when it connects, and the agent moves the times of each staged save to its own clock.
Sending the seconds that are left would not do, since a message can wait long for a paused agent.

**Test.** `tests/integration/save/test_worker_clock.py`. It is skipped where the process may not make a time namespace.

**Cost.** `LaunchMember` has a new field.
