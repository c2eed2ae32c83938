# Outliving the scheduler's notice

> **Replaced in part.** If a host has fewer than three arenas, a worker may now [go on after SIGTERM](a-whole-snapshot-at-notice.md) until a snapshot is whole. Our handler now [stands before a program's own](bugs/a-foreign-handler-hides-the-notice.md), and an exit [waits for as long as the commit is under way](bugs/an-exit-gives-up-on-a-commit-under-way.md).

## The problem

An independent tester evicted a pod whose first process was torchrun. The workers died of SIGTERM, torchrun exited a second later, and the kernel killed the agent with the namespace.
Step 32 was held and the commit needed 4 s, but the next pod waited a minute and resumed from step 3. Only the worker's own process keeps torchrun alive, so without a wrapper the worker must wait.

## The worker

| Option | Verdict |
|---|---|
| A handler in Python | Not built. It never runs while the main thread is in a collective. Lightning would also find it with `getsignal`, and call it. |
| A C handler that wakes a Python thread | Not built. It needs the GIL. The program would also train on, and could crash or exit with another status meanwhile. |
| `execve` of a small waiter, from the handler | Not built. It frees the accelerator at once, but closes the sockets. A rank whose signal comes a moment later then crashes, and takes its pod along. |
| **A C handler that does not return** | Chosen. It sends one packet, polls until the agent hangs up, and raises the signal again. Peers block in their collective, as if this rank were slow. |

The agent removes the worker as if it had died, so the leader needs no new request: a rank has left, and the newest snapshot is rescued. That also serves hosts that get no signal.
An overlapped copy that is under way at the signal is not counted, as in a crash.

The agent then drains as it does for its own SIGTERM. Both ways go through `HostLaunch.set_draining` and wait on `is_safe`. The write to the local disk begins in the first, and so serves workers, sidecars and `shardline run` alike.

## An elastic restart

torchrun sends the same signal when it is evicted and when it restarts its workers, and nothing that a worker can see tells the two apart. To hold always would put the commit before the workers' start, and not beside it.

The first version guessed. The leader noted whether a rank had died before any had notice, and then let the workers of a launcher with `--max-restarts` go at once.
That lost the snapshot if an eviction followed a crash, and a restart for a host that joins took 17.8 s where the release took 14.8. A program's own handler that exited with an error lost it too.

**Only the launcher knows, since only an eviction ends it.** So torchrun now waits as it exits, and its workers wait for nothing (`runtime/ties.py`).

| How to keep torchrun | Verdict |
|---|---|
| Always hold the workers | It puts the commit before every restart, and no worker lives between a crash and the next start. |
| Read the rendezvous from a worker | Not built. It is private, pickled, and shows a joining host but no eviction. |
| Trace or stop it from the agent | Not built. Containers forbid the first, and their first process ignores the second. |
| Have it stop the agents, as `shardline run` does | Not built. By default that would end warm restores, and disturb other jobs. |
| **An entry point in `torchrun.handlers`, with an exit function** | Chosen. Torch loads those for rendezvous backends, which this is not. Importing it took 5 ms on a busy machine. |

Each worker connects a socket to its launcher, and gives its own end to the agent. Without the entry point, as with another launcher, the worker is held as before, now also after a crash. A program with its own handler has such a socket itself.
Still lost without torchrun or `shardline run`: a crash of a program with no handler, and a handler that calls `os._exit` or raises the signal again.

| torchrun restarts, with the bucket, in s: one run each, on four busy cores | 09a6c82a | Now |
|---|---|---|
| For a pod that joins | 15.36 | 11.23 |
| After a crash, two pods | 11.32 | 8.24 |

The load differed between those runs, so they show no gain, and only that the 3 s are gone.

## `shardline run`

It is a subreaper, so the agents that workers start become its children. It needs no store, token or option: after the command it sends them SIGTERM, and waits. An agent knows it as its parent, and tells workers not to wait.
`posix_spawn` was tried first, and left glibc's two private signals ignored in the command.

## Handlers that hang

I had expected Lightning's and Transformers' handlers to need nothing, since both end in `close`. With signals 0.7 s apart, both deadlocked until torchrun killed them after 30 s. Lightning broadcasts inside its handler, and `enable_jit_checkpoint` makes ranks save different steps.
They lost 8 of 8 and 15 of 15 steps. The leader's rule for a job that hangs comes after 30 s too, so `shardline run` alone would not have helped within a usual notice.

So `shardline run` tells its agents of SIGTERM at once, and the two adapters do when their handlers act. Each newest snapshot is then committed, as during `close`. The price is back-to-back commits for a program that swallows the signal and goes on.
Putting a C handler before any of Python's would cover all programs with less code. It was not built, since a program's handler is to be left alone.

## The restart on other hosts

With the step committed, the new agents still hailed the dead coordinator twice, for 1.5 s each. That alone was the whole allowance of 3 s. A joining job now hails once if the record says that all jobs are over, among them the one for which that coordinator was started.
The first version let any launch do so, and hosts of an ended job that could not reach each other then deposed each other without a pause. The simulator found that.

## Measurements

`python -m benchmarks.failures.notice` runs two pods of two ranks, each with its own network, processes and `/dev/shm`. The state is 100 MB, and a step takes 0.5 s. The bucket's link needs 4.0 s for it.
**These are single runs on three cores of a busy machine,** so the manual quotes none. A restart's time runs from the Checkpointer's constructor. Its target is 1.5 downloads and 3 s: 9 s in the bucket, and about 3.1 s in the folder.

| Ending | Steps redone: folder, bucket | Restart on other hosts, in s |
|---|---|---|
| Both pods get SIGTERM, 0.7 s apart, under 09a6c82a | not measured, 9 of 9 | 66.0 in the bucket |
| The same now | 0, 0 | 2.98, 7.07 |
| Only the coordinator's pod gets it | 0, 0 | 2.81, 6.60 |
| Only the other pod gets it, with two hails | not measured, 0 | 9.11 in the bucket |
| Every process gets it | 0, 0 | 2.87, 7.02 |
| A worker is killed under `shardline run` | 0, 0 | 3.03, 6.67 |
| SIGTERM with a sidecar | 0, not measured | 3.09 in the folder |
| SIGTERM under `shardline run`, with a commit of 122 s | not measured, 0 | 127.5, of which the link needs 121 |

With two hails the second and third rows took 9.3 s in the bucket, and a restart after a finished job 8.5 s. The folder's figures leave no margin: 1.5 s is the hail, and most of the rest is the agent's start.
Two more runs of 09a6c82a, beside a suite of tests on the same cores, lost nothing: torchrun took 6 to 7 s to exit there, which outlasted the commit.

| torchrun restarts, with the bucket, in s | 09a6c82a | With the guess |
|---|---|---|
| After a crash, one pod | 10.45, 10.70, 10.29 | 9.78, 9.79, 11.10 |
| After a crash, two pods | 9.03 | 8.50 |
| For a pod that joins | 14.77 | **17.80**, which misses the target of 1 s more |

The first row includes 5 s in which torchrun waits for a DNS server, which the benchmark has since removed.

| Trainer, with 10 MB and SIGTERM 0.7 s apart | Steps redone |
|---|---|
| Transformers | 0 |
| ... with `enable_jit_checkpoint`, before and after its adapter asked for the commit | 15, then 1 |
| Lightning, likewise | 8, then 0 |

Where such a handler hangs, the scheduler kills the agents while the job may still take snapshots. The restart had its step, but first waited a minute for those hosts. Now the commit of an ending job also records that no snapshot is left, and a further one takes that back first.

## An agent that was there before

An independent tester ran a short program and then `shardline run` in one pod. The trainer used the first program's idle agent, which was no child of `run`. So after a crash `run` exited at once, and the held step died with the pod.
A worker now enters such an agent in a nameless file of the supervisor's, which stops and awaits it like its own. The agent names itself for that. The first fix asked the kernel, which names another process while the agent starts, and the same tester lost 17 held steps so. To stop every agent of the user would have reached other jobs on the host. `run` cannot learn that agent's exit status, so it does not warn if the agent runs out of time.
