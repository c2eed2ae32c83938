# Planning a save of 660,000 names

> **Replaced in part.** Names now [travel in columns](planning-by-boxes.md), balances [are gone](comparing-in-one-pass.md), and a doubted tally [costs fingerprints only for that save](summaries.md#copies-that-have-differed).

**The problem.** `benchmarks/scale` has a mixture of experts of 38 TB on 16,384 ranks. Each rank holds about 400 declared replicas and 35 slices of the optimizer's state, so the hosts describe 7.4 million rows, which become 5.3 million chunks.
Planning that took the leader about 25 CPU seconds, on a thread beside its event loop. Every snapshot also sent it a fingerprint for each row and a balance for most, which by arithmetic is about 100 MB.
A first commit may cost the leader 10 s in all, and a snapshot 0.25 s.

## Series

The profile had no hot spot. It decoded and hashed 6.2 million names, of which 660,000 differ, and made some thirty passes over a table of ten columns and 7.4 million rows.

An agent now packs each run of rows with one rank and one replica number by itself, without those two numbers (`plan/series.py`). Ranks that hold the same replicas then send the same bytes, and the leader reads those once.
It groups, tiles and cuts the distinct boxes. For a row it keeps three numbers: the box, the rank and the replica. Each replica of each box has a place in one array, so the holders need no sort unless several claim one place.
Hosts order their boxes by the count of replicas too, or dense weights and experts would alternate, and break each rank's rows into dozens of runs. That also cut the runs of blocks that a reader wants from about 2,400 to 640.

| Planning alone, alternately on one core of a busy machine | CPU seconds | Peak memory |
|---|---|--:|
| Before | 23.4, 29.0, 25.5 | 2.8 GiB |
| With series | 6.9, 10.9, 8.2 | 1.6 GiB |

A whole first commit [still misses its limit](measurements-at-7ec750e9.md#the-leader-at-the-real-size). Of 8.9 s in a profile of the planning, the index takes 1.9, gathering the hosts' rows 1.6, and unpacking them 1.4.

| Option | Why not |
|---|---|
| Plan equal layouts of whole hosts once | No two hosts are equal, since each has its own slices of the optimizer. |
| Cut replicas into pieces of 4 MiB in place of 1 | It would leave under a third of the chunks. But by arithmetic the busiest rank would stage 5% more at every snapshot, which costs more in a day than planning does. Not built. |
| Columns in place of an object for each name | The names are now about a fifth of the profile, and every adapter passes such objects. Not built. |

## A process of its own

A thread that runs Python makes the event loop wait for the GIL after each system call, and sorting 660,000 names does not let go of it at all. So layouts of over 2 MiB are planned in a child process (`runtime/apart.py`), which also gives the memory back.
The plan that comes back has no object for each name or row, since the leader would stand still while it took those in. Smaller layouts stay on a thread, because a child needs a quarter of a second to start.
In one pair of runs, the longest pause of another thread fell from 0.22 s to 0.05, and the CPU rose from 9.2 s to 13.1. Later runs of the child took 11 to 12 s, so it costs 2 to 4 s.
Having the child keep its heap saved 0.4 and 1.3 s in two pairs of runs, which is within that machine's noise.

## Tallies

With its assignment, a host gets a number for each row, which the row's copies share. From those it folds all its fingerprints and balances into 8 bytes (`plan/tallies.py`). The tallies of all hosts add up to zero if all copies agree.
If they do not, the leader withdraws its offer in the view, the hosts send their fingerprints, and the old comparison decides and names the tensor. So a tally never fails a save by itself. Fingerprints have 32 bits for each kind of hash, and a tally has 64.

- Tallies can differ though the copies agree, if one holder has hashed a box whole and another has only sampled it. They also differ for plain values, which only get a warning. Both recur at every step, so after one doubt the leader keeps asking for fingerprints.
- A report with a doubted tally counts as not made. If its host was lost in between, a snapshot's partner uploads that part again, and a save fails.
- A job with under 1 MiB of fingerprints always sends them.

| Option | Why not |
|---|---|
| Let combiners drop equal fingerprints | A group has only four copies of an expert, and balances are all different. |
| A digest for each series | Balances must be added across hosts, and copies need not be in equal series. |
| A sketch from which the differing tensor can be worked out | It needs no second round, but it cannot name the ranks, and fails now and then. |

## A small mixture of experts

One of under 1 GiB on about 256 ranks was reported to take 8 to 10 s to commit, where other states took under 2. We did not have that program, so `benchmarks/scale/small_experts.py` tries several forms, on 4 cores of a busy machine.
With 100,000 names, later commits took 1.3 to 1.4 s as Shards and 1.4 to 1.5 s as arrays, against 1.2 s with few names. With a dict for each expert they took 2.0 s, and once 6.9 s with no more CPU. First commits took 4.1 to 4.5 s against 3.3.

Only one form was slow, in which every rank names the experts that it does not hold with an empty list. Each of those was packed as a plain value of its own, at 16 µs in every call. They are now packed in bulk, as scalars are.
With 10,000 names, later commits fell from 12 to 15 s to under 2, and the first from 26 s to 15, in one run each. The first still builds a box for every name on every rank.

## The call with 14,400 names

We profiled it and changed nothing. On a busy machine it took 44 ms against a limit of 30. Visiting the 3,792 tensors took 16 ms, the copies that must be made at once 7.7, the stored tree 5.6, the scalars 6.5, and setting the watch 3.3.
We saw no single change that would gain more than about 2 ms.
