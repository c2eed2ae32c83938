# Committing more often, snapshots with no mirror, or the mirror

## The problem

Until now the seconds lost a day were arithmetic, which assumed that a failure costs half an interval. Snapshots claim to cost one step, and only killing real jobs can show
that. There are also two simpler rivals to the mirror. The first benchmark measured all three against PyTorch DCP. The next section describes the one that has replaced it, and the rest of this page is about the first.

## An unscaled clock, and a second target

`python -m benchmarks.lost_time report` prints the published tables, `--older 2346c71` those of the release, and `--plot docs/lost-time.svg` draws them.

The first benchmark ran five times faster than the real job. So a timer of 10 s counted as 50, and with the second target's restart of 20 s every fixed cost would have been wrong. Now only bytes and links are scaled, and each job fails once.
Real time has no room for an interval of 20 minutes, so whatever goes back to a commit is arithmetic, and that includes all of DCP's failures. The earlier real runs of DCP redid 641 and 148 s where the arithmetic gives 637 and 147. The two rivals are no longer run.

| | 2346c71 | Now | With a call of 10 ms |
|---|--:|--:|--:|
| The first target | 524 | 134 | 83 |
| The second target | not run | 450.5 | 400 |

All of the gain at the first target is [the call's](a-cheap-watch.md). `"held"` gains nothing measurable there, since the rescue's 37 s fit into the scheduler's 60. A snapshot at every second step would lose about 110 s by arithmetic.
At the second target the leader's 9.2 s for each restart cost 112 s a day, more than the 59 s of the restores from memory.

The restarts are those of e77128cd. A later `failures --count 3` on e3d11e79 printed nothing within the 280 s that we gave it. It had the second target's default restores too, which wait for a commit of 98 s, so it may only have needed longer. We did not find out.

**A host that is lost during its mirror costs a restart 10 s more,** although it has been silent for a minute by then. That is about 2 s a day.

**What the scaling broke, and what it still distorts.**

- On links of 2 Mbit/s, heartbeats and records queued behind the data. All nodes were declared down, and a restore took 44 s in place of 5. Short queues gave 15 s. Packets under 4 KiB now pass uncapped.
- Three nodes stored more than 1.5 times the state, and stretched the rescue. There are six.
- A host's share is only a few fetches, so on a thin link a restore got no block within 2 s and went around sound peers. The first target does not count the transfer, so its hosts' links lose their cap at the failure.
  That lets a mirror finish from the lost host's socket buffers, which happened in 3 of 18 such failures. It flatters the day with `"held"` by about 3 s.
- With three hosts, the leader judged the capped mirror by the uncapped one before it, and took all hosts for sick. There are four.
- A cap is on the port that serves, so a spare's intake from several hosts has none. No scaled job shows the limit of an agent's CPU.
- The two commits' failures ran side by side on one quiet machine, with the same moments, and not in turn.

## After the fixes

One whole run of c235b14 took 817 s, with the default options on 32 cores. Single tests ran beside it, and one small store for three minutes. No job broke down or restored a wrong byte, and **both ratios missed their targets.** The results file and the plot are of this run.

| | A call (ms) | Stalls | Redone | Waits | Lost a day | On c2004cb |
|---|--:|--:|--:|--:|--:|--:|
| DCP every 20 minutes | 561 | 40 | 1,290 | 0 | 1,330 | 1,347 |
| DCP at its best | 561 | 220 | 297 | 0 | 517 | 603 |
| Saves every 20 minutes | 136 | 10 | 1,290 | 2 | 1,302 | 1,291 |
| Saves every 4 minutes | 136 | 49 | 241 | 4 | 295 | 247 |
| No mirror, and a commit every 4 minutes | 116 | 502 | 86 | 21 | 609 | 137 |
| The mirror, and a commit every 20 minutes | 129 | 559 | 36 | 11 | 606 | 80 |

The call grew because it [watches the pages](bugs/overlap-misses-a-write-through-numpy.md) of tensors on the host. That fix stays, since without it a save can commit values that the state did not have at the call.
The waits are a restart's 10 s for a lost host, which count as 50 s at this speed-up. The rest of this page is about c2004cb.

## The result

| | Redone, mean in seconds: workers / a host / many hosts | Lost a day | Memory over the state | TB a day: disk / network |
|---|---|--:|--:|---|
| DCP every 20 minutes | 641 / 660 / 650 | 1,347 | 1 | 541 / 541 |
| DCP every 260 s, its best | 168 / 172 / 170 | 603 | 1 | 2,497 / 2,497 |
| Saves every 20 minutes | 641 / 660 / 650 | 1,291 | 1 | 541 / 541 |
| Saves every 4 minutes | 110 / 162 / 160 | 247 | 1 | 2,707 / 2,707 |
| No mirror, and a commit every 4 minutes | 12 / 174 / 146 | 137 | 3 | 2,722 / 2,722 |
| The mirror, and a commit every 20 minutes | 11 / 20 / 534 | 80 | 5 | 556 / 22,178 |

The mirror stays the default. It loses the least time, with a fifth of the disk writes of either rival. It pays with memory, and with eight times their bytes on the network.
The benchmark's trainers do not use the network, so it does not show what those bytes would cost a job whose collectives share the link.

None of the 180 restores had a wrong byte. A mean of ten failures is rough: we would expect about 650 s where the last row has 534, which would add 2 s to its day.

## Where the figures come from

They are from one whole run of c2004cb with the default options, on a 32-core virtual machine that ran nothing else. It took 828 s, none of its 48 jobs broke down, and it met every limit
that the benchmark checks. It was the only run of that commit.

### The earlier runs

The figures that we published before were joined from two runs, and gave ratios of 15 and 6.6:

| | Redone, mean in seconds: workers / a host / many hosts | Lost a day | Memory over the state | TB a day: disk / network |
|---|---|--:|--:|---|
| DCP every 20 minutes | 641 / 660 / 650 | 1,343 | 1 | 541 / 541 |
| DCP every 260 s, its best | 168 / 172 / 170 | 580 | 1 | 2,497 / 2,497 |
| Saves every 20 minutes | 641 / 660 / 650 | 1,292 | 1 | 541 / 541 |
| Saves every 4 minutes | 110 / 162 / 160 | 250 | 1 | 2,707 / 2,707 |
| No mirror, and a commit every 4 minutes | 12 / 172 / 146 | 132 | 3 | 2,722 / 2,722 |
| The mirror, and a commit every 20 minutes | 11 / 16 / 534 | 88 | 5 | 556 / 22,178 |

The ratio to DCP at its best rose from 6.6 to 7.5 for three reasons. The mirror's 4 s of waits are gone, since the rescue is shorter (see below). A mirrored snapshot cost 10.1 ms in place of 11.4, and DCP's
call cost 798 ms in place of 729. The last two may be only the machine's noise: a snapshot with no mirror went the other way, from 9.6 to 10.6 ms. Against DCP's earlier 580 s, the ratio would be 7.2.
One figure of the mirror got worse. A lost host cost 20 s of redone work in place of 16, and 1.39 steps at worst in place of 1.31. The seed is the same, so the failures came at the same
moments as before, and the agreement of the other rows says nothing about other moments.

Both earlier runs were on a machine of the same kind. Their commits are named by their subjects, since a rebase changed their hashes.

- The failures, the links and DCP's stalls are from "Go on measuring when one job breaks down, and count it as a miss", with the cheaper overlapped call merged in. That run took 787 s.
- Shardline's three stalls are from "Measure the stalls on tensors that a module owns". That second run was stopped at 880 s while its jobs were still running, so it gave no failures. Its host was
  busier, and DCP's stall was 1.03 s in it. We did not find out whether it was only slow or a job hung. We kept DCP's lower figure, and put the results file together by hand.

## How it is scaled

The jobs run five times faster than the real one, with 100 MB on 3 hosts and 6 nodes. They take turns between 3 ranks that split the rows and 6 that split the columns. On the capped links a commit measured
37.5 to 37.9 s and a mirror 10.3 s, in the real job's time. A lost host's agent is frozen, since a killed one would close its connections. All workers are killed at the moment of the failure.
The hosts' links are capped only for the traffic between hosts.

The store's timers do not scale. In a trial at a speed-up of 10, the 10 s until a host is given up outlasted the restart by 40 to 50 s. At 5 they fit, with one exception.

**A host that is lost during its mirror makes the rescue long.** The leader first tries the newest snapshot, which only that host has. It used to give that up after 10 s, and then commit the one before. In the
earlier run such a rescue took up to 93 s, and those waits added 4 s to the mirror's day. We ran the same failure at a speed-up of 1, on a loaded machine, and the rescue took 58 s, within the restart's 60.
That was too little slack, so the leader now [begins the older upload after 2 s](snapshots.md#a-host-that-was-lost-during-its-mirror-slowed-the-rescue).
On c2004cb the longest rescue took 60.3 s, in which those 2 s count as 10, and the longest wait of a mirrored job beyond its restart was 0.6 s.

## Being fair to DCP

- It gets a background process, plan caching and shared memory that is used again. We measure both its blocking stager (827 ms a call, 519 of them in the call) and its background stager (798 and 233), and take the cheaper.
- Its store is a local folder, and as many bytes cross the same capped links, perfectly spread. It is charged 1.5 times its bytes, as we are for parity. With no redundancy it would lose about 25 s a day less.
  Its commits took 40 to 42 s and not 37, probably because its planning does not scale. That costs it up to 10 s a day.
- The trainer is bound by Python, so it feels all of DCP's background thread. If only the time in the call counted for both, arithmetic gives DCP about 360 s at its best and the mirror 66 s, which is 5.4 times fewer.

## The wrong guess

The first run missed both ratios, at 5.3 and 2.3, because a mirrored snapshot cost 50 ms and one with no mirror 16 ms. We suspected the agents' work on the mirror. But the slow calls had about 500 page faults on the
trainer's own thread. No module owned the benchmark's tensors, so each call cloned up to 16 MiB of them into new memory. With a module as their owner, as in a real trainer, the faults went, and the costs were 11.4 and 9.6 ms.
We changed the benchmark and not the library. A trainer that passes bare tensors or Shards with `overlap` still pays for the clones. [Using their memory again](cost-of-a-call.md) was tried, and saved about 2 ms of that.

Somebody who did not make that change checked it, and found it fair: a real trainer's weights have an owner, DCP gets the very same tensors, and the guard still finds the module by itself and watches them all.
But it was made after a miss and helps only Shardline, so the ratios hold only for tensors that have an owner, and the 5.3 and 2.3 stand for bare tensors until those are measured again.

## The cost of a call on 16 ranks

`python benchmarks/snapshot_cost.py` gave 13.7 and 13.6 ms in two runs, of which 7 ms are in the call, and no full collection. That misses the limit of 10 ms. At 13.6 ms the mirror's day would be 95 s,
and the ratios 14.1 and 6.3.
