# Real agents and real bytes at the full count

## The questions

`python -m benchmarks.scale` moves no byte, and hundreds of its hosts share a process. So the combiners and the large plans had never run as thousands of real agents. By estimate, one machine has memory for at most 1,024 of them, and no real round trips. That leaves two questions for many machines:

1. Do 16,384 ranks on 4,096 agents hold snapshots, lose a rack and the leader under load, and resume with every byte right? How long does the slowest wait?
2. Does the dense restore fill 90% of the hosts' capped links when round trips are real?

The first needs all 4,096 agents, and a sixteenth and a quarter of them go first, since they find faults at less cost. The second needs only a machine for each host.

**Both answers are no.** 4,096 ranks resume with every byte right. 16,384 hold their snapshots, but had not resumed after 160 s. The dense restore filled 62 to 84% of the links.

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

| In the leader's profile | Its part | State |
|---|---|---|
| `Loan.locate` works out each segment's holders anew for each host. | The largest at first, about a fifth | Open |
| `silent_ranks` goes through all parts, several times a round, while any host is silent. | 14% later on | Open |
| Once any holder has failed, each request for the manifest goes through all parts, to see whether the snapshot is sound. | About half at the end | Cured |

The barrier now remembers that it is sound, until a part or a failure is new. In the simulator, a restore on four hosts then visits 4 parts and not 84. That cost came only after the first abort, so it is not the first cause, and the cure has not run at the full count.
`python -m benchmarks.scale` cannot show any of this, since it loses no rack before its restores. Teaching it that is the cheap next step.

## The dense restore

This is `shardline bench --machines N --threads --saves 1 --layers 1 --size 4096MiB` on e7e20008. Each host has a machine whose link is capped at 400 Mbit/s each way, and round trips take at least 2 ms. Every byte was checked.

| | Bytes delivered, as a share of the links | Taken in over delivered | Storage read |
|---|---|---|---|
| 11 hosts of one worker, from 8 writers | 80.4, 83.6, 83.6% | 1.01 | 1.02 to 1.03 |
| 16 hosts of eight workers, from 64 writers | 65.1, 62.2% | 1.04 | 1.04 to 1.05 |

The first shape reaches [90% on one machine](scheduling-the-links.md#on-a-quiet-machine). The cap is not the cause, since a host sent 386 to 403 Mbit/s in the second shape's save. No peer was given up in that shape either.
But on the two hosts that we looked at, the intake swung between 130 and 400 Mbit/s throughout. That fits the guess that hosts drift out of step and collide at the owners, and does not prove it.

Two earlier tries gave fewer figures than planned. In the first, both shapes met at one port at once, and neither began. In the second, our limit of 220 s for both cut the 11 hosts' restores short.

We did not run 4,096 ranks on one machine. All runs on many together took 213 core-hours, of which the full count took 175.

## The same question, after the cures

Do 16,384 ranks resume, now that a group's segments are located once, and silent hosts are found without a scan? One machine cannot say, since it has no memory for 4,096 agents, and without bytes nobody fetches or goes around a peer. A quarter of the count goes first.
