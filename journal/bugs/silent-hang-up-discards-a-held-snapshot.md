# Two failed sends in a restore discarded the held snapshot

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

A tester once saw a held snapshot lost with no warning, after two failed sends and then a network cut. That run was not kept. This is a way to the same end, found by reading and shown in the simulator.

**How it showed.** In a job's own restore, a send to the agent failed, and so did the worker's `HangingUp`. The worker connected again a second later. The store then went out of reach, so the restore raised, which must discard nothing. The restart resumed from the last commit, with no warning.

**Cause.** The agent reported at once that the worker had left. A job that is killed in its rollback counts as having gone back, so the leader had the snapshot dropped before the worker was back.

**Fix.** If a worker goes without a word in a restore, and the host has snapshots of its launch, the agent gives it 2 s to connect again before it reports that.

**Tests.** `test_nor_does_one_that_raises_later_if_the_worker_could_not_say_that_it_hung_up` in `tests/simulation/cases/test_hanging_up.py`. `test_a_job_that_is_killed_in_its_rollback_has_gone_back` checks what must stay as it was.

**Cost.** The leader hears 2 s later of a worker that dies in such a restore.

## What is left

A worker that stays away for longer still costs the snapshot, unless some other rank says that its restore has raised. The agent sees just what it sees of a killed worker, so one of the two must be answered wrongly:
to keep the snapshot would resume every job that is killed in its rollback from the state that it was leaving. The expected failure is `test_a_snapshot_outlasts_a_worker_that_can_neither_say_that_it_hangs_up_nor_call_again`.
