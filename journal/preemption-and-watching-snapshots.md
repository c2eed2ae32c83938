# Preemption under Slurm, and watching snapshots

> **Replaced in part.** [`shardline run`](outliving-the-notice.md) has replaced the recipe's shell and its `AGENTS`.

## Agents inside a job

The agents commit the newest snapshot when the workers die or when they get SIGTERM. So preemption needs no code in the trainer, as long
as the agents live through one commit. As a service they do. Inside a job, Slurm kills them as soon as the task's own process exits.

The first recipe ran the agent in the background and `torchrun` in the foreground of a shell that outlived SIGTERM. It rested on a guess
that Slurm signals every process of the job. `make slurm` failed on it at the first `scancel`. My next guesses were that `srun` had cut the grace
period short, or that `torchrun` hung in its rendezvous. A toy job showed that the task gets the whole of `KillWait`, and a list of processes
showed that the trainers were still training for all 30 s of it. Slurm 22.05 with `proctrack/cgroup` sends SIGTERM to the task alone. The shell
now passes it on to both the trainer and the agent, and then waits for them. The test did not change.

The example's state is about a megabyte, and would commit before Slurm could kill anything. So the test holds the upload back until the
trainers have been gone for 2 s. It reads the newest held step while nothing can commit, and then requires a commit of that step or a later one.

The recipe asks which kind of agents to use, with `AGENTS`. Starting one in the job whenever the service does not answer would need no option, but
a service that was only restarting would then lose its host to an agent that dies with the job.

systemd gives a unit 90 s to stop, and Kubernetes gives a pod 30 s. A commit of 5 TB takes 36 s by arithmetic, and the agent waits up to 600 s.
Both examples now allow 630 s. Neither was run. The DaemonSet asked for 2 GiB, where the mirror of a real host takes 58 GB.

## What the leader shows

These choices were made by argument.

- **The held step is read from the live snapshots when somebody asks.** A remembered "last held step" would still be shown after a rollback, or after
  the snapshot was lost. The price is that a run shows none for a moment after each commit, and after its job has ended.
- **The stall is one float in each host's news.** A timeline for each snapshot would have cost the leader work 4,320 times a day. With `overlap`, the worker
  reports when the copy ends, so it cannot know how long a later `wait_staged` took. The figure leaves that wait out, and the docs say so.
- **Snapshots have a counter of their own.** They were counted with the saves at first, so one skipped snapshot set off `SavesSkipped` for an hour, and a failed commit
  in the background was counted nowhere. That commit now counts as a failed save, which needs no new alert.
- **`mirror=False` counts as "unmirrored", and not as "staged".** Otherwise `SnapshotsNotHeld` would fire for as long as such a job runs.
