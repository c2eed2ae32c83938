# The promises, checked with jobs and readers that start in any order

A reader who wrote none of the features read the source changes since 6a8171e8, and recorded real processes with [the same checker as before](promises-checked-with-half-told-decisions.md) and with a new one. Neither is in this repository.

**The check found two wrong answers and one needless failure, which are fixed, and one slow restore, which is not. No run lost a commit or a held snapshot to a fault within the model, returned a wrong byte, or mixed two steps.**

## The promises

The manual still makes [all thirty-two](promises-checked-with-half-told-decisions.md#the-promises). These are new, or have lost an exception.

| | Promise | Documented limit |
|---|---|---|
| 33 | In a folder or a bucket, a reader that started before a job gets its held snapshot, and waits for its rescue. | It must write the run and reach the job. Otherwise `"held"` warns. |
| 34 | A reader that cannot write outlasts its agent. | A follower raises `LaunchError`. |
| 35 | An agent that returns at another address is found, with the parts in its memory folder. | It must reach the store within 10 s. |
| 36 | Across a change of leader, a sound rollback is not blamed, and unequal restores are. | |

## What was found

1. **A follower on a read-only mount skipped commits in silence** if its run was deleted by hand and started afresh. It got step 4 in place of step 1. That came after 6a8171e8, and b0fac9f6 has it raise again. The test is in `test_readers_apart.py`.
2. **A reader of `"held"` waited 10 s and got the last commit,** with a false warning, after the agent of a live job with no mirror had died along with the coordinator. The new agent needed a plan to seal its part, and the new leader made none. Commit 449fa8b0 mends that.
3. **A launch that had joined and made no call yet counted as silent.** So `flush` failed, and every restore of the run waited 10 s. Commit b848d6c4 mends that.
4. **A restore can stay slow long after its host's link is well again.** The link was throttled for 25 s. Two restores then ended 56 s and 71 s after that, with the right bytes, while new ones on that host took a few seconds. The second also met another slow spell, after 45 s of calm.
   The cause is not known, and there is no test. In two runs on 6a8171e8 the slowest restore took 51 s in all, against 81 s and 97 s here. That is too few runs to say whether the fault is new.

Findings 1 and 3 needed no fault, and 6a8171e8 has findings 2 and 3 too. The reader proposed all three fixes, and so is no independent judge of them.

## The runs under faults

Each had four training hosts, and four cores of a busy machine, which two runs shared at times. Faults include the killing of jobs. Commits are those of saves, and leave out those of snapshots. Commit 21c50d73 has the source of c08a5579, which differs from 267a0b8a only in which snapshots a leader keeps.

| Seed | Commit | Store, and what failed | Seconds | Faults | Commits | Held | Restores | The judge's objections |
|--:|---|---|--:|--:|--:|--:|--:|---|
| 8001 | 1e6c335e | Folder, with memory folders: leaders, agents and hosts | 225 | 273 | 28 | 566 | 228 | One, see below |
| 8002 | 6e772f28 | Servers with one coordinator: leaders, hosts and disks | 243 | 236 | 220 | 429 | 252 | None |
| 8003 | ce9523a2 | etcd, TLS and ext4, with followers: the same | 203 | 104 | 10 | 187 | 98 | None |
| 8004 | 267a0b8a | etcd and ext4, with followers: the same, and two lost catalogs | 230 | 224 | 164 | 414 | 266 | None |
| 8005 | 267a0b8a | As seed 8001 | 226 | 298 | 33 | 709 | 218 | None |
| 8006 | 267a0b8a | Bucket, with followers and branches: leaders, hosts and a full quota | 214 | 189 | 13 | 446 | 219 | None |
| 8007 | 267a0b8a | Servers, with 320 MB: nodes, rot and slow links | 187 | 24 | 170 | 0 | 44 | **Finding 4** |
| 8008 | 21c50d73 | Folder, with 35 launches of `mirror=False`: leaders, hosts and slow links | 181 | 129 | 12 | 119 | 103 | None |
| 8009 | 21c50d73 | Servers, with 320 MB: slow links | 206 | 6 | 21 | 0 | 31 | None |
| 8010 | 21c50d73 | The same | 185 | 3 | 20 | 0 | 27 | **Finding 4** |
| 8009 | 6a8171e8 | The same | 197 | 6 | 21 | 0 | 29 | None |
| 8010 | 6a8171e8 | The same | 204 | 4 | 26 | 0 | 35 | None |

Snapshots were lost with an excuse 116 times: 63 with too many hosts gone, 48 fenced and five rewound. Seed 8008 logged the known `InvalidStateError` once.

In seed 8001 a held snapshot was lost, with a warning, when all four of its agents were killed. Workers had started those while the services were away, and the lab had given only the services a memory folder. That is outside the promise. The lab now gives it to the workers too, and the judge is unchanged.

## The runs in random order

The new checker starts and ends jobs, standby jobs, long-lived readers and followers in a random order. It also kills agents, flushes and rewinds. It does one thing at a time, so a model knows the one right answer to each call. Scripted stories cover promises 34 to 36 and the findings. The counts are of calls that all ranks of a launch made.

| Seeds | Commit | Store | Saves and snapshots | Restores | Steps followed | Result |
|---|---|---|--:|--:|--:|---|
| 1 to 4 | 1e6c335e | Folder | 84 | 124 | 23 | Finding 2 |
| 11 to 16 | bbca3e2c | Bucket | 149 | 235 | 66 | Finding 2, and two slips of the checker |
| 21 to 24 | ce9523a2 | Servers | 148 | 202 | 74 | Right |
| 31 to 38 | ce9523a2 | Folder | 131 | 153 | 71 | Finding 3 |
| 41 to 48 | dfd193fd | Folder | 69 | 72 | 28 | Finding 3 |
| 41 to 48 | A trial merge of b848d6c4 | Folder | 186 | 265 | 102 | Right |
| 51 to 54, and six stories | 267a0b8a | Folder | 139 | 215 | 55 | Right |
| 61 to 65, and three stories | 267a0b8a | Bucket | 140 | 199 | 63 | Right |
| 71 to 74, and two stories | 267a0b8a | Servers | 86 | 154 | 37 | Right |

Other stories ran by themselves, besides those that found finding 1 and narrowed findings 2 and 3 down.

- On bbca3e2c, four uneven rollbacks and six returns of agents at a new address were right. Three earlier returns failed because the lab named an address that the host lacked, and the agents refused to start.
- On 71d80b4f, evaluators that idled for 680 s between two jobs got the right steps.
- On 71d80b4f and 267a0b8a, a job of 400 MB died twice together with a storage node, and resumed from its snapshot. The first run also killed a third node of six, and the store then waited for its voters, as documented.

## Upgrades and Slurm

On 267a0b8a, a store that 2346c71 wrote opened whole, in 39 checks. So did the nodes and a folder that 6a8171e8 wrote, in 47. Both sets include the README's programs of 2346c71, resumed on another number of ranks. The eight tests of `make slurm` passed.

## Not checked

After 267a0b8a, only a folder and servers with one coordinator were run again. No store of 6a8171e8 in a bucket or with etcd was opened.
The agent of a reader on full storage was not killed on purpose, and the changes to `recover --force` were only read. Nothing shows that a run hit the moment of a half-told decision, or that a restore fetched in pairs.
Combiners, large jobs, the trainers' adapters, JAX, archives, wrong clocks and hostile programs were not tried.
