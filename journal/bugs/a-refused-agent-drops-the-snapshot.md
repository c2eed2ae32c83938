# An agent whose key is refused drops the held snapshot

It was a documented limit, which an audit of the promises listed as a bug.

**How it shows.** A job dies after its key has expired, and restarts more than ten minutes later. It gets the last commit.

**Cause.** The agent ended the launch as if its leader had, and deleted the parts.

**Fix.** It moves them to the spill folder, lets go of them, and takes them again when a worker of that run comes. A service agent also tries again after a minute, since a refusal may pass. An independent tester found that a clock which is a quarter of an hour off had the same effect as an expired key, and deleted a part from the local disk.

**Cost.** A restart on other hosts that comes so late still gets the last commit, as does one on a host with no disk.

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
