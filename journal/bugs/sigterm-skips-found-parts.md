# An agent stopped without committing the parts that it had found

**Who found it.** An independent tester.

**How it showed.** Agents restarted on their memory folders while the coordinator was away, and exited at once on SIGTERM. Their folders were then deleted, with the held snapshot.

**Cause.** Found parts wait apart from the others for the leader's first view, and the test for a stop did not count them.

**Fix.** `HostSaves.has_work` counts both, and serves the stop, the handover, the end of a launch and the leader's question. An agent also looks through its folders once more before it stops.

**Test.** `tests/simulation/cases/test_memory_folders.py`.

**Cost.** Such an agent waits up to ten minutes for the store, as any other with a snapshot does.

The tester's control once seemed to lose the snapshot too. Runs that share a log folder read each other's events there, which gives that very result. With a folder each, the control passes on 2221d449 and the case fails.
