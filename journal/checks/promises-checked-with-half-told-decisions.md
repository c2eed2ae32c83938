# The promises, checked with leaders that die in mid-decision

A reader who wrote none of the features read the source changes since bfbc3ef9, and recorded real processes with [the same checker as before](promises-checked-with-followers-and-combiners.md). It is not in this repository.

**Reading found two ways to lose a held snapshot, which are fixed. After that, no run lost a commit or a held snapshot to a fault within the model, returned a wrong byte, or mixed two steps.**

## The promises

The shorter manual still makes [the first twenty](promises-of-held-restores-racks-and-stores.md) and [the next eight](promises-checked-with-followers-and-combiners.md#the-promises). These are new.

| | Promise | Documented limit |
|---|---|---|
| 29 | A follower that lives through a forced recovery reads each new commit, and warns. | |
| 30 | After SIGTERM, the held snapshot is committed first, and without a slow host's link. | A later one that is only staged may be lost. |
| 31 | An agent that is started again is found, with the parts in its memory folder. | |
| 32 | etcd outlasts one lost disk while another member rejoins. | |

The cut had made two promises wider than the code. Ranks got one answer "however far apart they are", though a pin expires. A worker could die "as soon as its copy is done", which it cannot see.
It had also dropped five limits, such as that a rack counts only if it is named. And a new launch was said to wait for a full bucket, where it raises. The manual has all of these right now.

Two excuses of the tests are still wider than the manual. The history checker lets a reader miss a rescue after a fault of any host, since its record does not name the coordinator's. The simulator checks that promise exactly.
The simulator's excuse for a second writer's arena outlasts that writer, which [scripted cases cover](../replaced-tests/excuses-for-restores-from-memory.md).

## What was found

1. **[A restore of `"held"` passed over a snapshot](../bugs/held-restore-passes-over-a-held-snapshot.md)** that a dead leader had called held on only one host, which was lost too. It is fixed.
2. **A new leader dropped such a snapshot** for a later one that lacked the lost host. It is fixed, and on the same page.
3. **A restore of `"held"` starved the rescue that it was waiting for,** if it could not reach a holder. A simulated commit took 288 s in place of 9. That came with abb7c078, and a7d2011e mends it.
4. **The Transformers adapter skipped its last commit** if it had resumed from a held snapshot of the last step. Commit 9e1c6875 mends that.
5. **`wait` can last until `save_deadline`** if a dead leader has told only the other hosts that a snapshot failed. Run 7004 met this, and it loses nothing. It has an expected failure in `test_half_told.py`.

The simulator's checks were wrong three times: [for seed 295](../replaced-tests/timer-after-a-lost-mirror.md), and [for seeds 56001343 and 56002834](../replaced-tests/replaced-before-adoption.md).
Those two were the only failures among 3,600 fresh seeds on 10074afd. Both pass with the mended checks, and the others were not run again.
Two old seeds had a needless skip, and no longer replay. From their descriptions, 90b04311 mends that of 11489. In 11224 a commit turned to another snapshot while voters were missing, and so two arenas waited. That is still so, and has no test.

## The runs

Seed 7010 ran on 54ce7dca, whose source is that of e3d11e79, and the others on 25622ab3. Each had four training hosts, and three or four cores of a busy machine. Faults include the killing of jobs. Runs *as if large* had the same eleven limits lowered as before, and the others had the source unchanged.
Every run ended with `verify` and a restore of each listed step, but for those of branches.

| Seed | Store, and what was special | Seconds | Faults | Commits | Held | Restores | The judge's objections |
|--:|---|--:|--:|--:|--:|--:|---|
| 7001 | Servers: crash loops, and leaders that die among snapshots | 274 | 194 | 60 | 418 | 147 | None |
| 7002 | Bucket that is full seven times, with up to 20 ranks | 282 | 110 | 48 | 330 | 111 | 18 errors, see below |
| 7003 | Folder, with JAX jobs: leaders, hosts and racks | 258 | 90 | 41 | 223 | 83 | None |
| 7004 | etcd, TLS and ext4, as if large, with followers: old and empty disks, combiners | 305 | 106 | 140 | 129 | 145 | **Finding 5** |
| 7005 | Servers with memory folders: five notices with a slow link, and agents that restart | 304 | 157 | 31 | 220 | 104 | Two false alarms |
| 7006 | Servers on ext4, with 100 MB: power cuts, rot, full and old disks, racing jobs | 283 | 50 | 473 | 0 | 211 | One outage |
| 7007 | Folder with an archive, as if large, with followers and branches: agents restart | 257 | 97 | 44 | 119 | 66 | None |
| 7008 | Servers, as if large, with up to 20 ranks: crash loops, planning processes | 253 | 111 | 21 | 29 | 104 | One outage |
| 7010 | Servers, with 48 MB: leaders, hosts, old and empty disks | 221 | 102 | 81 | 151 | 150 | None |

The first eight had 156 restores on over eight ranks, 62 through JAX and 113 by followers. None of 98 calls with differing copies succeeded.
Snapshots were lost with an excuse 69 times: 42 with the hosts of all copies gone, 16 fenced and 11 rewound.

In seed 7009 a follower of three ranks lived through a `recover --force` that lost commits which it had read. In all three rounds it warned, and got every new commit with the right bytes.

- **The errors of seed 7002** were the documented ones of a full store: `StorageError` from a job's constructor, and a refusal of readers that named no step. The judge now accepts those while the bucket is full, and then finds nothing.
- **In seed 7005** the lab killed all agents 30 s after a notice. The held step had committed within 3 s, and a later staged one on the slow host was lost. The judge had not been told of that kill.
  It also objected to a `flush` that rightly failed for a snapshot with no mirror, after the held one had committed.
- **The outages were faults in a row.** In seed 7006 no large save committed for 59 s, through 21 s of full disks and a power cut to all machines. In seed 7008 a job held nothing for 49 s, in which it lost the leader once and hosts at least three times.

Two trials of the lab on 7d102861 had no objection, and nor had a first round of the forced recovery. Nor had 350 ordinary simulated seeds, some 120 with slow uploads (judged only for safety), or 420 random scripts of a half-told decision, all on earlier commits.

## After the last two fixes

Another reader read f8cdf962 and d82ea797, and found no loss, wrong answer or endless wait. These runs were on b81bacd2, with three cores each. They had dying leaders, lost hosts, crash loops, zombies, restarts from `"held"`, rollbacks and an operator.

| Seed | Store | Seconds | Faults | Commits | Held | Restores | The judge's objections |
|--:|---|--:|--:|--:|--:|--:|---|
| 7012 | Servers with one coordinator, and at times slow storage | 256 | 160 | 181 | 278 | 172 | None |
| 7013 | Folder | 237 | 256 | 431 | 520 | 260 | None |

Snapshots were lost with an excuse 53 times: 25 with too many hosts gone, 25 fenced, two rewound, and one that was only staged while a host was silent. Nothing shows that a run hit the moment of either fix.

With seed 7014, a store that 2346c71 wrote opened whole, and all 39 checks of the upgrade and of access passed. The eight tests under Slurm passed too. A first start of all four was stopped within a minute to leave the cores to CI, and was not judged.

The reading found one bounded wait, which has no test. In the simulator, a job really had restored unequally, its ranks were 2.5 s apart, and the leader changed during its save. One rank waited for `save_deadline`, and the error came only after the next save. It is the same without d82ea797.

## The judge can fail

Seed 7011 planted two bugs in 54ce7dca. With tallies that always cancel, the judge found five calls whose copies differed, and a wrong item in a restore. With a follower that jumps to the newest commit, it found three silent skips.

## Not checked

In the first eight runs, nine faults cut a leader off from all hosts but one, and then killed both. Nothing shows that any of them hit the few milliseconds in which findings 1 and 2 lie, and the random scripts missed both too. So only the scripted cases guard those.
The simulator's uploads take no time in most seeds, so they seldom have a restart that overtakes its rescue.

Promise 32 was not aimed at. Jobs of over 20 ranks, the trainers' adapters, NCCL, wrong clocks and hostile programs were not tried.
