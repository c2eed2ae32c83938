# The promises, checked with followers, combiners and large states

A tester who wrote none of the features recorded what clients sent and got while machines failed under load, with [the same checker as before](promises-checked-on-f4f5c356.md). It is not in this repository.

**No run lost a commit or a held snapshot to a fault within the model, returned a wrong byte, or mixed two steps.** Retention took steps that a follower was to keep, which is fixed.

## The promises

These add to [the twenty before](promises-of-held-restores-racks-and-stores.md), which must also hold through combiners, tallies, the planning process, the pump and direct reads.

| | Promise | Documented limit |
|---|---|---|
| 21 | All ranks of a follower get the latest commit and then each later one, in order, or a warning of what they skip. | Retention spares only the next 16. |
| 22 | One rank of a follower can `keep` the step that it is at. | Not without write access. |
| 23 | A branch gets the same bytes of its parent's step until its first commit, and then its own. | |
| 24 | A restore with `broadcast=True` gives what a plain one gives. | All ranks fail together. |
| 25 | A save or snapshot whose copies differ fails. | Large declared replicas are sampled. |
| 26 | A run token opens only its runs, and a refusal changes nothing. | |
| 27 | A restart waits for hosts that live but are late in finding the coordinator. | For five minutes. |
| 28 | A store that 2346c71 wrote opens whole. | |

## What was found

1. **[One rank of a follower could not keep its step](../bugs/one-rank-of-a-follower-cannot-keep.md)** once another had gone on. It is fixed in 466913e3.
2. **A parent never retired a step that a branch had started from.** Commit 6c628364 had dropped the call that releases it. Six simulated cases failed when I ran them for the first fix. It cost only space, and is fixed in 466913e3.
3. **A coordinator that stops just as a client connects logs a traceback** from asyncio's `sock_accept`. Nothing else follows from it. It has an expected failure in `test_accepting.py`.
4. **`wait` can last long after a rank has left a snapshot out.** The job raised `generation`, had all its next snapshots skipped, and called `wait`. The partial snapshot had no outcome 80 s later, when the run ended.
   The third promise allows that until `save_deadline`. I saw it once, beside the planted bugs, and did not trace it.
5. **The simulator's seed 295 broke the rule "timer" on 466913e3,** and not on a06cb1a5. An agent had died 0.2 s before the snapshot began, and the rule counts only later deaths. So the rule may be wrong, but I did not show that.
6. **A job with combiners never wrote its archive,** and so none of over 256 ranks would have. The archiver pins as a launch of its own, and a combiner refuses another launch's requests. Those now go straight to the coordinator (85a1e5e2, `test_a_job_whose_hosts_have_combiners_writes_it_too`).
   The judge missed this, since the job warned. I found it from 130 tracebacks in the agents' logs.

## The runs

Each run had four training hosts, and four cores of a busy machine, so the runs say little about speed. Faults include the killing of jobs. Every run ended with `verify` and a restore of each listed step, but for those of branches.

A job of six ranks has no combiners or tallies. So runs *as if large* used a copy of the source with eleven limits lowered: groups of three ranks, tallies and a planning process for any job, and manifest pages of four tensors.
Each run but the first also had six lines added to the source, which counted the paths taken.

| Commit | Seed | Store, and what was special | Largest state, MB | Seconds | Faults | Commits | Held | Restores | Breaches |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| 5050d90b | 6001 | Servers with TLS: drains, rot, full and empty disks | 16 | 293 | 196 | 434 | 345 | 348 | None |
| bdc8f5a5 | 6002 | Servers, as if large, with a run token: combiners and planning processes fail | 1 | 207 | 270 | 309 | 225 | 306 | **Finding 1,** and six false alarms, see below |
| bdc8f5a5 | 6003 | Folder, as if large, with broadcasts: combiners fail | 2 | 176 | 145 | 38 | 101 | 130 | None |
| b04986ff | 6004 | Servers with TLS: crash loops, racks, old and empty disks | 240 | 263 | 108 | 61 | 60 | 133 | One outage, see below |
| 466913e3 | 6006 | Bucket, as if large: late hosts, restarts elsewhere, an outage | 8 | 302 | 125 | 67 | 332 | 209 | None |
| 466913e3 | 6007 | Folder, with broadcasts and memory folders | 80 | 262 | 182 | 64 | 254 | 205 | None, but finding 3 |
| cf203e26 | 6009 | etcd, TLS and ext4, as if large: combiners, planning processes, full disks | 8 | 309 | 312 | 104 | 366 | 278 | None |
| 8751052f | 6010 | Servers on ext4: power cuts, drains, rot, full disks, racing jobs | 300 | 316 | 64 | 508 | 0 | 251 | Two outages, see below |
| 8751052f | 6011 | Bucket: crash loops, slow links | 80 | 315 | 66 | 17 | 75 | 101 | None |
| c6d3de06 | 6012 | Folder with an archive, as if large: combiners, racks, agents | 4 | 383 | 434 | 613 | 460 | 604 | **Finding 6,** and a false alarm, see below |
| e7e20008 | 6013 | Servers with TLS, as if large, with a run token: combiners, full disks | 1 | 199 | 85 | 161 | 101 | 249 | None |
| e7e20008 | 6014 | Bucket: crash loops, hosts and racks | 80 | 174 | 57 | 14 | 41 | 55 | None |

In all, combiners sent 15,340 batches for several hosts, and 29 faults struck a host that had combined in the last 2 s. The leader added up tallies 2,635 times, and none of 233 calls with differing copies succeeded.
It started 836 planning processes, and 313 kills were sent to such processes. Pumps moved a payload of over 2 MiB 39,258 times, and workers made 1,926 direct reads.
There were 133 restores with a broadcast, 371 by followers and 221 by branches, and 153 agents stopped on SIGTERM.
Snapshots were lost with an excuse 179 times: 71 with the hosts of all copies gone, 84 fenced and 24 rewound.

**Three waits passed the limit of 30 s beyond their faults.** In seed 6004 a job held no snapshot for 40 s, in which it lost hosts three times, and two restarts waited 11 and 13 s for them.
In seed 6010 there was no restore for 45 s and no commit for 40 s around a power cut to all machines. They took 14 s to come back, and the restores then waited 15 s for the hosts of a staged save.

**The judge was changed after seed 6002.** It now accepts a follower's warning that comes some steps before the gap (one alarm), and a commit that fails because its planning process was killed (four). The last alarm was a bug of the lab, which also stopped its listing of all runs in seed 6003.
It became stricter twice. A host that lacks only the bucket no longer counts as silent, and a reader that misses a rescue must have waited its 10 s.
In seed 6012 it objected that `rm --lost` succeeded on a sound step. Retention had retired that step during the call, so I count it as a false alarm.

On b04986ff, seed 6005 let 2346c71 write a store with its README's programs and states of 42 MB, and killed that store. Today's code then opened, followed, branched and continued it, and lost one of its disks.
The same run tried what run tokens must refuse, and read a folder through a read-only mount beside a job. All 39 checks passed.

## The judge can fail

Seed 6008 planted three bugs in a06cb1a5, and ran for 111 s.

| Planted in the product | Caught as |
|---|---|
| Tallies always cancel | Differing copies were held or committed 9 times, and one such step was restored with a wrong item. |
| A follower jumps to the newest commit | A skip with no warning, twice |
| A parent keeps nothing for a branch | The branch's step was gone, in 11 ranks' calls. |

## Not checked

Jobs of over eight ranks, and so combiners and tallies at their real limits. NCCL, the adapters other than PyTorch's, wrong clocks, a bucket that is full or read-only, and hostile programs.
