# Real agents and real bytes at the full count

## The questions

`python -m benchmarks.scale` moves no byte, and hundreds of its hosts share a process. So the combiners and the large plans had never run as thousands of real agents. By estimate, one machine has memory for at most 1,024 of them, and no real round trips. That leaves two questions for many machines:

1. Do 16,384 ranks on 4,096 agents hold snapshots, lose a rack and the leader under load, and resume with every byte right? How long does the slowest wait?
2. Does the dense restore fill 90% of the hosts' capped links when round trips are real?

The first needs all 4,096 agents, and a sixteenth and a quarter of them go first, since they find faults at less cost. The second needs only a machine for each host.

**The first answer is yes, in 70 s,** after [three cures](#the-cures). Before them, 16,384 ranks had not resumed after 160 s. **The second is no:** the dense restore filled 62 to 84% of the links.

## Losing a rack and the leader

`python -m benchmarks.scale.fleet --host-size 9MiB` ran once at each size, with 4 ranks a host, 16 hosts a rack, and 4 cores for each rack. The two larger runs had e7e20008, and the first had the source of a06cb1a5.
The machines were virtual, with round trips of at least 2 to 4 ms. Their traffic passed through tunnels that use their cores, and their processors can differ twofold in speed. The benchmark has no run among the tests, since it waits 20 s for real timers.

| The slowest rank's seconds | 1,024 onto 768 | 4,096 onto 3,072 | 16,384 onto 12,288 |
|---|--:|--:|--:|
| Machines for the hosts; for the store | 16; 2 | 32; 3 | 128; 17 |
| Names | 41,250 | 165,000 | 660,000 |
| Starting the agents and joining | 4.8 | 4.3 | 14.1 |
| The first commit | 4.7 | 15.9 | 102 |
| From a snapshot's call until it is held | 1.6 to 2.1 | 0.6 to 1.1 | 1.1 to 2.1 |
| ... the leader's CPU meanwhile (aim: 0.25) | 0.13 to 0.19 | 0.20 to 0.30 | 0.74 to 1.38 |
| From the loss of the leader until a later snapshot is held (aim: 15) | 6.8 | 8.5 | 34.5 |
| From the loss of a rack and the leader until all have resumed | 19.4 | 47.9 | **not within 160** |
| Steps lost | 0 | 0 | |
| Restored and found right (GB) | 7.3 | 40.5 | |

**A new leader waits 10 s for the lost rack,** since it cannot know what those hosts held. With 1,024 ranks, the snapshot was committed 5 s after the takeover, and the hosts stayed idle for 5 s more.

**With 4,096 ranks,** readers went around a peer 418 times, half of them because an owner had had "no word from storage" for 12 s. The rescue took 36 s, where a plain commit took 15. We did not profile this.

**With 16,384 ranks the leader fell behind, and did not catch up.** The hosts began to fetch about 25 s after the failure. From then on the leader was busy in nearly every sample, and its machine was short of time too: the hypervisor took 20 to 50% of it.
Owners got no answer from it within 3 s, and readers went around a peer 51,000 times. It took live hosts for silent, and so aborted the rescue's upload three times.

**The held snapshot was not given up.** The leader logged no such warning. In the profile's last seconds it was still telling readers where a sound snapshot was, and still waiting for its rescue. An aborted upload leaves the snapshot in memory.
To give it up, the leader must hear every host of the restart for 10 s on end, and must have asked the silent hosts in vain. We also delayed all of the leader's messages by up to 4 s for 90 s in the simulator, after the loss of a host and the leader. All 48 such runs of 12 hosts restored the held step.

| In the leader's profile | Its part |
|---|---|
| `Loan.locate` works out each segment's holders anew for each host. | The largest at first, about a fifth |
| `silent_ranks` goes through all parts, several times a round, while any host is silent. | 14% later on |
| Once any holder has failed, each request for the manifest goes through all parts, to see whether the snapshot is sound. | About half at the end |

The barrier now remembers that it is sound, until a part or a failure is new. In the simulator, a restore on four hosts then visits 4 parts and not 84. That cost came only after the first abort, so it is not the first cause.

## The cures

The hosts' machines had been nine tenths idle in that run, so they were waiting for the leader. It took one `Locate` of each batch in a pass of its loop, so a group's batch needed up to 64 passes. At 50 ms a pass that is longer than a combiner waits.
An owner without an answer fails its readers, and each of those then has all of its segments located. We read that chain from the code and the logs, and did not trace it.

- **A combiner joins its group's `Locate` requests into one,** and picks each host's part of the answer. We chose that over a cache in the leader, whose answers would age, and which would still encode them for each host.
- **Silent hosts are found without a scan.** The leader keeps the few quiet agents apart, and knows the parts that each agent holds. `tests/unit/test_snapshot_rules.py` compares that with a scan.
- **A restart gets its pin only once a new leader has planned.** Planning takes over 10 s, and a combiner that waits 2.5 s for the manifest hands its group to another host.

The question for many machines was then the same as before, since without bytes nobody fetches or goes around a peer. Each column is one run of b083ac3d, with all three cures, and with [the leader's lighter bookkeeping](combiners.md#the-leaders-bookkeeping).
We timed the cures [apart only on one machine](#each-cure-by-itself), since a run at the full count costs about 70 core-hours. The machines differ too: the store had 24 nodes of 4 cores in place of 12 of 8, and each rack had 2 cores in place of 4.

| The slowest rank's seconds | 4,096 onto 3,072 | 16,384 onto 12,288 |
|---|--:|--:|
| Machines for the hosts; for the store | 32; 29 | 128; 29 |
| Starting the agents and joining | 8.3 | 14.9 |
| The first commit | 9.6 | 45.8 |
| From a snapshot's call until it is held | 0.7 to 1.3 | 1.6 to 2.4 |
| From the loss of the leader until a later snapshot is held (aim: 15) | 10.7 | 9.7 |
| From the loss of a rack and the leader until all have resumed | 38.7 | 70.2 |
| Steps lost | 1, which was not yet held | 0 |
| Restored and found right (GB) | 40.5 | 251 |
| Times that a reader went around a peer | 57 | 1,092 |
| The restart's first snapshot, which needs a new plan | 5.4 | 25.4 |

No upload was aborted. The machines' load shows where the 70 s went:

| Until (s) | What the job waits for |
|--:|---|
| 4 | The standby takes over. |
| 15 | Both launches find it, and the restart joins. The leader accepts about 10,000 connections. |
| 26 | The leader plans 660,000 names, while the hosts are idle. |
| 55 | The hosts plan, fetch and upload the rescue. Their machines are full, with 32 hosts on 4 cores. |
| 70 | The two hosts' machines that we looked at are mostly idle, and wait for the slowest. The rescue commits at 66 s. |

So the first 26 s are the product's fixed cost, against an aim of 20 s for the whole restore. A standby that kept the plan would spare 11 s of them, and is not built. The rest depends on the hosts' cores, of which each had an eighth of one.

On one machine of 32 cores, 4,096 ranks on 512 agents in 64 racks resumed on 3,072 in 29.7 s, with no step lost and 10.5 GB found right. That is one run of dad630b0 with `--ranks-per-host 8 --hosts-per-rack 8 --snapshots 2`.

One load still grows with the hosts: while a restart waits, each of them pings eight nodes with 10 kB every 2 s. That took about 70% of a core on the node that we looked at. We left it, since those pings decide whether a snapshot may be given up.

## Each cure by itself

`python -m benchmarks.scale --crash --commits 0 --snapshots 1 --no-faults` loses a rack and the leader, and restores `"held"` on three quarters of the ranks, with no bytes. We took out one cure at a time, by reversing its part of ae552a0f.
The versions took turns. A figure is the leader's CPU seconds for the join and the restore together, and every run is listed.

| | 4,096 ranks on 4 cores (149a6957) | 8,192 ranks on 32 cores (054b7f1c) |
|---|--:|--:|
| With all three cures | 6.1, 5.0, 6.7 | 18.3 |
| Without the joined `Locate` | 7.4, 5.3 | 19.9 |
| With the scan for silent hosts | 7.4, 6.9 | 18.7 |
| With a pin before the plan | 6.3, 6.6 | 19.7 |

- **The joined `Locate`** turns 768 requests into 90 at the smaller size. It saved 1.3, 0.3 and 1.6 s.
- **Finding silent hosts without a scan** saved 1.3, 1.9 and 0.4 s.
- **The later pin** saved 0.2, 1.6 and 1.4 s. It matters only if planning takes longer than a combiner waits, and the smaller plan takes about 2 s.

Each difference has the right sign, but is about as large as that between runs of one version. No version fell behind: the slowest heartbeat was 0.2 s, and a restore took 25 to 36 s at the smaller size and 46 to 51 s at the larger, as the hosts' cores allowed.
So these runs cannot say which cure ended the collapse. That needs a leader with no time to spare, and readers that fetch bytes and go around their owners.

## The dense restore

This is `shardline bench --machines N --threads --saves 1 --layers 1 --size 4096MiB` on e7e20008. Each host has a machine whose link is capped at 400 Mbit/s each way, and round trips take at least 2 ms. Every byte was checked.

| | Bytes delivered, as a share of the links | Taken in over delivered | Storage read |
|---|---|---|---|
| 11 hosts of one worker, from 8 writers | 80.4, 83.6, 83.6% | 1.01 | 1.02 to 1.03 |
| 16 hosts of eight workers, from 64 writers | 65.1, 62.2% | 1.04 | 1.04 to 1.05 |

The first shape reaches [90% on one machine](scheduling-the-links.md#on-a-quiet-machine). The cap is not the cause, since a host sent 386 to 403 Mbit/s in the second shape's save. No peer was given up in that shape either.
But on the two hosts that we looked at, the intake swung between 130 and 400 Mbit/s throughout. That fits the guess that hosts drift out of step and collide at the owners, and does not prove it.

Two earlier tries gave fewer figures than planned. In the first, both shapes met at one port at once, and neither began. In the second, our limit of 220 s for both cut the 11 hosts' restores short.

The runs on many machines took 213 core-hours before the cures, and 86 after them.
