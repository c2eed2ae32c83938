# Any holder supplies a part, and a running upload is not dropped

> **Replaced in part.** A restart that leaves the slow host out [no longer waits for its staged snapshot](slow-hosts.md#a-restart-that-leaves-the-slow-host-out), and during a notice [a late part earns less time](the-held-snapshot-first.md).

## A sick host

**Problem.** The leader asked a partner for a part only if its owner was silent or had reported a failure. A host whose large packets were dropped, or whose link ran at 0.2 Mbit/s, was neither.
So the restart gave the held snapshot up after 301 and 305 s, where it took 3 s if that host was dead.

**Options.** The figures are by arithmetic, for an upload that takes T.

| The partner begins | A healthy commit | With a sick host |
|---|---|---|
| At once | 2 T | 2 T |
| When its own part is done | Up to 2 T if the nodes are the bottleneck, since early hosts crowd out late ones | As if it were dead |
| When the owner has made no progress for some seconds | T | A host that crawls is never helped |
| When the owner falls behind the other hosts | T | As if it were dead |

**Choice.** The last (`coordinator/launch/pace.py`). The first half of the parts set the pace. Each other part gets their time, more if it is larger, and earns up to as much again in proportion to what it has sent.
A host at r times the others' speed is thus late after T / (1 - r), and would end after T / r. So it is raced exactly if r is below one half, which is when a partner that begins at T would win.
Nothing is called off: both uploads run, the first report counts, and the other's segments are orphans. A wrong judgement costs only bandwidth, and fewer than half of the parts can be judged late.
Half is the most that can be awaited, since a job of two hosts has only one well host. Tiny parts say nothing of the pace of a large one, so no part gets more than 100 s beyond the first half.

A sick host also fails to mirror, so the newest snapshot is often only staged, and has that part nowhere else. The leader chose that one for as long as its host answered, and so lost the held one beside it.
Now a late part makes it commit the held one first, and snapshots whose uploads fail take turns. The restart still waits for the staged one, which is promised to survive the death of the workers.

**Measured** on real processes in network namespaces, as seconds from the death of the workers until all ranks have their state. Each figure is one run. Those under "Before" in the first three rows are from an earlier day.

| Case | Before | After | If that host is dead |
|---|---|---|---|
| 4 hosts, and one drops its large packets | lost after 301 | 3.1 | 3.2 |
| 2 hosts, and one link at 0.2 Mbit/s | lost after 305 | 2.6 | |
| 16 hosts on links of 20 Mbit/s, and one at 5% of that | 229 | 50.0 | 40.0 |
| The same 16, all well | 39.5 and 39.7 | 39.7 and 39.4 | |

## SIGTERM during a commit

**Problem.** A requested snapshot replaced a running upload, "since there may be time for only one". With 20 s of grace, a commit of 29 s that was 20 s old was dropped, and nothing was committed.

**Options.** The leader does not know the grace.

- Always replace: with too little grace, the job loses all since the last commit, which is 20 minutes by default.
- Replace an upload that is less than half done: the same loss in half as many cases.
- Never replace: with too little grace, the job loses the steps of one commit's time. A rescue that meets a running commit takes half a commit longer on average. With 37 s in every 1,200, that is 0.6 s for each restart.

**Choice.** Never replace. It is the smallest loss, and it deletes a branch. It also keeps the leader from turning back to the staged snapshot while the held one is uploaded.

**Tests.** `tests/simulation/cases/test_sick_hosts.py` and `tests/unit/test_pace.py`.
