# A job that knows a launch's name can pose as one of its hosts

> **Replaced in part.** Teams can now each have [a token for their own runs](../run-tokens.md), so this holds only among jobs that share a token.

**This is open.** It cannot be closed while all jobs share one credential.

**How it showed.** A tester of the fixes to the catalog suspected it. In the simulator, another job replaces a held mirror with `BeginMirror` and `PutMirror`. The part's own host is lost, the rescue commits the forged bytes, and the restart restores them.
By reading, such a job can also tell the leader that it holds a part, or join a restore's `Demand` and become an owner.

**Cause.** All that makes a process a host of a launch is the job token and the launch's name. The name is often a scheduler's job number, it crosses the network, and warnings give it to other launches of the run.

**Why there is no fix within one job token.**
1. An agent may die at any time, and a new process with a new key then takes its place. It has what its workers give it: the token, the run, the launch's name and their ranks. A hostile process with the same inputs can send the same messages, so no rule can admit the one and refuse the other.
2. Guarding the mirrors alone gains nothing. A partner could demand that the sender is the agent whom the leader names, but by 1 the forger can be that agent, or can offer the leader a mirror of its own.
3. Digests in the manifest would stop a forged owner, and not a forged mirror, which comes before the manifest. Nor would they keep a job from choosing what another restores. P103 lets any job launch any run and commit any step anew, with any bytes, and the next restore must return those.

So it takes a credential for each run. A forger whose run token is for other runs, or may only read this one, cannot replace the mirror.

**What was tried.** A partner that never drops a complete mirror for a rival makes the test below pass. But in the simulator, a forger that comes while the real mirror is under way still had its bytes held, committed and restored. The change would only have hidden the bug, so it was not kept.

**Designs that were weighed later, and not built.**
- The leader could give each launch a key as its ranks join. Workers would keep it for their next agent, and hosts would show it to the leader and to each other. That answers 1 while a worker lives, and would pass the test below.
  But a forger can join first, or in a late rank's place. An agent that restarts after its job has died must find the key in its memory folder, and a new leader must be able to check it. A restart reads from another launch's hosts, whose key it lacks. A mistake in any of these costs a sound job its held snapshot, and 3 would still hold.
- The job token could be made to open no run, and only to make run tokens. That closes the bug, but stops every job that follows the release's documents.

**What is closed.** A job that does not pose as a host cannot get between others: see [posing as a server](job-poses-as-a-server.md) and [an agent's cache](job-poisons-an-agents-cache.md).

**Test.** `test_a_rescue_commits_no_mirror_that_another_job_has_sent` in `tests/simulation/cases/test_posing_as_a_host.py` is the expected failure. Its other cases leave the forger out or give it a run token, and pass.
