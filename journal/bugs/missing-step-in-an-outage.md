# Dismissed: a missing step gives `UnavailableError` while the last commit cannot be read

**The lead.** A restore's wait counts the store as serving only while the run's last commit can be read. So `restore(step=N)` of a step that does not exist seemed bound to time out in such an outage, and not to raise `NotFoundError`.

**What we found.** With three of six nodes down it raises `NotFoundError`, whether the run's job has ended, was killed or still runs. It waits only if hosts that may hold a save or a snapshot have not told the leader what they have. Step N may then be on those hosts, and `NotFoundError` would send the program back to an older step. Hosts are given up only while the store serves, so `UnavailableError` is the true answer.

**Test.** `tests/simulation/cases/test_missing_steps.py` has both cases, and passes on cc5024c too. In the second, the step is on the silent hosts, and is restored once they are back.
