# A follower that could not write died with its agent

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** After its agent's death, the follower's next read raised `LaunchError`, which said that the store had forgotten the launch.

**Cause.** Such a launch is recorded only in its agent's memory. Nothing else showed that its place was one in this run, and not in a deleted run of that name.

**Fix.** [The serial of its last checkpoint](a-lone-reader-is-forgotten.md) shows that now.

**Test.** `test_a_follower_outlasts_its_agent` in `tests/simulation/cases/test_unprotected_readers.py`.

**Cost.** If the run is put back from a backup, and grows past the follower's place while it has no agent, the follower goes on from that place.
