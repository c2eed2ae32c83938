# The replaced tests of 0.3.0: a second read

A reader who wrote none of them read every change to an existing test, checker or excuse since bbedc1e4, with [the pages that explain them](../replaced-tests/README.md).

**No change lets a wrong byte, a mix of steps or the loss of a commit pass.** Two tests and one check had become weaker, and are mended. Five checks allow more than they did, each with cause.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A run that is deleted by hand under an upload | Yes, now that an absent run is an outage. | It was not: it asserted nothing of that job. Now the job must not hear `committed`, and one that closes must end with an error in the old 120 s. A `wait()` with no timeout never returns there, and did before. |
| Both checkers excuse a held snapshot that its job has gone back from | Yes. They demanded the state that the job had left. | **It allows more.** From the moment when all ranks have called for the new snapshot until they hear its outcome, a restart may get the last commit. The excuse needs a step that is no higher, so the job has really gone back. |
| The simulator's "timer" | Yes. `keep_every` and the replacement of a left commit are new causes. | **It allows more,** but only those two. So a multiple of `keep_every` is one more snapshot that can commit behind a restore. |
| The simulator's "sound" | Yes. It guessed the history from steps. | **It allows more.** It believes the record's lines where a job has gone on from a lower step, so only the property test would find wrong ones there. |
| The same, for a step that was committed after the one that a job has restored | Yes for what `"sound"` chooses, and no for retention. | It was not: it also excused retiring that step, which is the bug that was fixed beside it. Now it excuses only the choice. |
| The history checker's "latest", for `"sound"` | Yes. The last sound step now makes way. | **It allows more:** any sound step that a commit with NaNs has replaced, and not only the last. Its bytes are still a sound commit's, and a new check forbids finding nothing. |
| The simulator's count of rescues | Yes. The step that was read is spared. | **It allows more,** by one checkpoint's room. |
| A rewind to the latest step of a run that has begun again | No. | It was not: the case that begins again below all daily steps had gone. It is back, and passes. |
| A restore during its own launch's upload; two hours that take turns | Yes. One pinned a bug, and the other a second step of one hour. | Yes. |
| The simulator's ages, abandoned steps and new numbers; a kept step under `overwrite`; the follower that begins again; the cap of `keep_every` | Yes. Each pinned a loss or a guess. | Yes, or stricter. |
| Another release's files; the dates of strays; a folder that its group may write; a folder on a local disk | Yes. They pinned deletions or refusals that were bugs. | Yes. |
| The wait at SIGTERM | Yes. It pinned a lost snapshot. | Yes. The bound with default settings has a new test. |
| The count of a slow node's requests; the bytes of a read aside | The first is outdated, and the second compared stale counts. | The first is as exact, and the second is stricter. |
| Two waits of 6 s for deletions; the short wait for an absent folder; an agent with no peer ports; a `keep` behind a rollback | Their setups no longer reach the state that they test. | Yes. The assertions are the same. |
| An aged record is read back; a stand-in waits for unlocking; expected failures that now pass | These have no page, and need none. | Yes. |

## The split of CI

It changes no limit, seed, workload or assertion, and every test has exactly one target. Twice as many tests run at once on real processes.

**CI no longer runs the sweeps of random seeds, nor the history checker on a real store.** Only `make test-large` uses the excuses above under random faults, so a release needs a run of it.

## The proof about launchers

[The proof](../bugs/a-launcher-hides-the-notice.md) holds for workers and agents: unless they may trace the first process or ask the scheduler, our code must run in that process. It holds in full for `mpirun`.

It does not show that `deepspeed` is beyond a fix. That is a Python program in the job's own environment, so it runs any `.pth` file that a package installs. In a trial, a stand-in for it dropped SIGTERM as a namespace's first process, and heard it once such a file set a handler. That would cost a line at every start of Python in the environment. Until it is built, a pod that begins with a bare `deepspeed` loses its held step at an eviction.
