# Seeing that a run is protected

## The problem

A tester's bucket was too slow for `save_deadline`. Every background commit failed, and `status` said "The store serves" and exited with 0. It showed the same row for a live run, a finished one and one that had just lost 29 steps. In a folder or a bucket no metric covered a run, and none covered an archive anywhere.

## Where the judgement comes from

| Source | Why it was taken or not |
|---|---|
| Only the leader's memory | It needs no new field. But a login node often cannot reach the hosts, and the worst case is the one in which no leader is left. |
| A heartbeat in the record | It would tell a dead job from one out of reach, at the cost of a write every minute and a timer. Not built. |
| **The record, with what a leader sees on top** | Two fields ride on writes that are made anyway: the last failed commit, and `commit_every` plus `save_deadline` from the launch's first snapshot. |

So one pure function, `protection.judge`, serves `status`, `--check` and the `at_risk` metric. Without a leader a run is `silent`, and we do not guess whether it is dead. It becomes overdue by its own options, and we added no threshold.

- A failure counts until the run's next commit, or until its launch is fenced. So a run that was abandoned after a failure keeps `--check` failing. That is why `status` takes a run's name.
- With a leader, only snapshots that wait can be overdue. Otherwise a job that takes one every two hours would be overdue most of the time. Without a leader, such a job does show as overdue. A job that only calls `save` has named no interval, and is left to `ShardlineNoRecentCommit`.
- On a full folder the leader can neither record its failure nor admit the verb, which must write a proof. It answers a hail without either, and says there that it is stuck.
- The record's dates are compared with the clock of whoever judges. No promise rests on that.
- The first version stored the reason of a failed save twice, and a test of the record's size caught it. The run now keeps 120 bytes of it, and the launch the whole.

`--check` is a switch because scripts of the last release take exit code 9 to mean that no save can commit. Without it, `status` prints the same findings.

The tester's script now exits with 9 while the job runs, with 65 steps at risk and the missed deadline as the cause. It says `rescuing` after the kill, and `stopped` with 0 after a restart with a longer deadline.

## Metrics

The runs' metrics moved out of the servers' overview, and an agent serves them for each run that it leads. Nobody can pass `--metrics` to an agent that a worker starts, so there is a variable. An agent whose port is taken waits for it and serves its job meanwhile, since two jobs may share a host.

Two alerts assumed servers. `ShardlineNotServing` fired whenever no series said "serving", which in a bucket is all the time between jobs. It now needs a sign of servers within the last day, and so is silent for a Prometheus that has never reached any. `ShardlineNoRecentCommit` could not fire once a job's agents were gone, and now looks back.

The archive's lag is the time between two commits: the one that the archive has, and the latest. The time since the archive was last up to date would grow without bound for one that is always a commit behind.

A real Prometheus scrapes both kinds of store in `test_dashboard.py`, and every query of the dashboard must return data. The dashboard has not been opened in Grafana.
