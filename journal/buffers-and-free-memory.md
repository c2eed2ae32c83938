# The agent's buffers and the memory that is free

> **Replaced in part.** A transfer no longer takes its width from whatever is free as it starts, but from [what the workers left when they last staged](buffers-beside-a-restart.md).

## The problem

An independent tester had `commit` get the workers killed where one copy of the state only just fitted. It also struck a resumed job with 1.2 times its state free. Our tests of memory used made-up files, so they saw only the arenas.

I ran two ranks of 512 MiB in a real cgroup, on a folder, and read its peak. The figures are MiB beyond the state, and each is one run. The three interpreters take about 100.

| Job | Limit | Before | After |
|---|--:|---|---|
| A first commit | 4,000 | peak 1,395 | not run |
| A first commit | 1,400 | peak 1,395 | peak 1,161 |
| A first commit | 1,250 | killed | peak 1,159 |
| A resume and a commit | 1,400 | killed | peak 1,240 |
| A resume and a commit | 1,220 | not run | peak 1,162 |

There were four causes, and only arenas had been counted.

1. An upload had ten buffers of 33 MiB, and three times that for a bucket, while the arenas left 64 MiB.
2. A restore's buffers stayed for 15 s, so the first commit of a resumed job paid for both.
3. A restore touched the arena while it filled the arrays. Arrays from `empty` have no pages yet, so their memory looked free, and the arena took it.
4. An owner cached up to 4 GiB of partitions for other hosts, whatever was free.

## The options

**A larger reserve** would need 1.3 GiB for a bucket and 5 GiB for an owner, and would refuse jobs that can commit. I did not build it.

**A check in every pool of buffers** would also have narrowed the nodes, where a slow client would then hold the only buffer. I did not build that either.

**One rule at the start of a transfer** is what we have. It takes one lane for each eight pieces that would fit, and at least one, for which the old reserve is enough. So it runs at full width from 2.5 GiB for an upload and 3 GiB for a restore. In the runs above, on two cores, a commit on one lane took 0.9 to 1.4 s, and on ten 0.6 to 0.9 s.

- An owner's cache takes at most a quarter of what is free. If a partition does not fit, the owner refuses it, and its readers go on to storage as they do after any failure.
- A worker that lacks room already asks its agent to make some, which now frees the idle buffers too.
- A copy to an archive has one lane already, so it is refused if that does not fit.
- The arena is prepared after the restore. That deletes the `expect` callback which four layers passed on. It costs a job that will save the time of touching its arena, which the restore used to hide.

## What is left

A restore into arrays that have no pages yet was still killed with only 200 MiB beyond the state, of which the interpreters had half. The agent cannot see that those pages are spoken for. Such a job has no room for an arena or for its gradients either. Having workers touch their arrays first would cure it, at a cost for every restore.

`tests/integration/save/test_memory_limits.py` has a case for each cause. All four cases fail on 09a6c82a.
