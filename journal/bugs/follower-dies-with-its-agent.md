# A follower that cannot write dies with its agent

This is open. A follower that cannot write to its run raises `LaunchError` if its agent dies.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Its next read raised `LaunchError`, which said that the store had forgotten the launch.

**Cause.** Such a launch is recorded only in its agent's memory.

**Test.** `test_a_follower_outlasts_its_agent` in `tests/simulation/cases/test_unprotected_readers.py`, as a strict expected failure.
