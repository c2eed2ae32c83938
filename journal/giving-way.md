# A leader that is cut off: giving way, and relaying

> **Replaced in part.** The scores and the hold-off of ten minutes have given way to [three reasons to resign](#resigning-in-place-of-scoring).

**The problem.** A leader removed every challenge for as long as it reached etcd and any one node. So it stayed although no host could reach it, or although it
could commit nothing with its one node, while a healthy standby looked on. On 67b66cf the simulator showed both outages in 20 of 20 seeds each
(`python -m simulation run 20 --aftermath 'leader cut off from hosts'`, and `'leader reaches one node'`). The old rule also erred the other way: a leader that reached no node
let any standby take over, even one that reached none either.

**Two cures.** The leader can *give way* to a standby that is better connected, or the standby can *relay* the hosts' requests to the leader. Both were built.

`cd tests && python -m partitions` puts two coordinators, one etcd member, six nodes and three hosts in network namespaces, and cuts links for good while a job saves and restores.
The table has the longest time that a commit and its restore took together, in seconds, and in brackets how often the lead moved. "Never" means not within 60 s. Each figure is one run,
on 32 cores with a load average of 40 to 170 from other work. "Relay only" is the last design with `why_give_way` made to refuse always.

| What is cut | Before | Give way only (07174e3) | Relay only | Both (f4b07e2) |
|---|---|---|---|---|
| All hosts from the leader | never | 10.9 (1) | 4.6 | **4.6** |
| The leader's packets to one host | never | 13.9 (1) | 4.6 | **4.5** |
| One host from the leader, the others from the standby | never | never | 4.6 | **4.6** |
| One host from each coordinator in turn, for 20 s each | 20.7 | 20.6 (1) | 7.2 | **7.3** |
| The leader from five nodes | never | 9.5 (1) | never | **9.5** (1) |
| The leader's calls to five nodes, but not theirs to it | never | 10.1 (1) | never | **10.3** (1) |
| All nodes' calls to the leader, but not its calls to them | 0.3 | 0.1 | 0.2 | **0.3** |
| Each coordinator from another node | 1.5 | 1.5 | 1.6 | **1.7** |
| The leader from the standby and all hosts | never | 12.9 (1) | never | **13.0** (1) |
| The leader from the standby and one host | never | 12.9 (1) | never | **12.9** (1) |
| The standby from the leader and one host | 0.1 | 0.4 | 0.2 | **0.2** |
| The coordinators from each other, and one host from each in turn | 20.8 | 20.2 (1) | 20.4 | **20.6** (1) |

Neither is enough alone. Giving way cannot serve hosts that are split, and it lets one host with a bad link change the leader for all. A relay cannot survey nodes for the
leader, and is of no use once the standby is cut from the leader too. So a standby relays whenever it can, and hosts move the lead only when it cannot.

**What relaying costs.** We ran `benchmarks/headroom.py --writers 2048` once as it is and once with only the standby's address, with eight processes for the hosts and a load average of 170.
These are CPU seconds of the leader and of the standby.

| | Direct | All hosts relayed |
|---|---|---|
| 256 hosts join | 0.23 + 0.05 | 0.35 + 0.47 |
| A later save | 0.32 + 0.07 | 0.55 + 0.47 |
| 384 hosts plan a restore | 0.54 + 0.09 | 1.08 + 1.22 |

That is cheap enough to go on for days, but a host still relays only as a last resort, and returns to the leader when a heartbeat gets through. Otherwise every host that lists the
standby first would depend on two processes. The heartbeats are one request every 1.5 s from each host to each coordinator. Their cost was not measured apart.

**Why the lead does not bounce.**

- Both sides take the same measures. A node counts if it answers a ping. Had the leader compared its surveys with the standby's pings, one hung disk would make every standby look better.
- Hosts send heartbeats to all coordinators. Counting only the hosts that come to the standby in need would not show how many reach only the leader.
- The comparison has no cycles, which a test checks over all small cases. The standby must win it for 3 s, and must reach enough nodes to begin, since a leader that limps is better than one that waits.
- A link that fails for whoever leads would still move the lead every time. So a coordinator that has given way gets it back within ten minutes only from one that is nearly cut off. In the simulator such a
  link moves the lead once, and the test fails without this rule. The price is the table's last row: that host waits for its link, or for the ten minutes.

**What we got wrong.**

- We made a standby wait twice as long on another's challenge, for fear that with three coordinators the wrong one would take over. The test of that passed on all eight seeds without the wait, since whoever posts a
  challenge starts its 2 s first anyway. The wait was removed.
- A standby at first had to repeat its claim within 8 s. On a catalog whose writes take over 2.3 s, its challenges are further apart than that, and the leader would never have given way. We found that by reading, and it is now 20 s.
- A test of a leader with three of six nodes failed for another reason: it took 57 s to give up the save that was in flight. 4fb436b ended that, and the test then passed unchanged.

**Not covered.** Nobody relays between hosts and nodes. A slow link counts as a good one while it answers within 3 s. Hosts are counted and not jobs, so with the coordinators cut from each other, the larger job wins.


## Resigning in place of scoring

The rules above moved the lead for a single node, and so needed the ten-minute hold-off, with four exceptions. That gave three known issues. A coordinator whose path to etcd dropped large packets
got the lead back for its one more node. A healthy one was held off while hosts waited for it. And a leader with many nodes in one domain stayed, though it could not commit.

Fixed voters give "can serve" a plain meaning, so we tried two simpler rules against 2346c71. Neither has a timer for past terms.

- **Majority only:** a leader without a majority resigns to a standby that has one.
- **Kept:** that, and it also resigns if more hosts reach a standby that cannot relay, or if it lacks nodes in several domains and the standby lacks fewer.

These are seconds of outage and changes of leader from `python -m partitions`, one run each, with the three versions side by side on six cores. The nodes still had witnesses then, so "a majority" was "enough to begin".

| What is cut | Scoring (2346c71) | Majority only | Kept |
|---|---|---|---|
| The leader from five nodes | 10.8 (1) | 10.8 (1) | 10.8 (1) |
| The leader's calls to five nodes | 10.3 (1) | 9.6 (1) | 11.2 (1) |
| Each coordinator from another node | 1.6 | 1.6 | 1.5 |
| The leader from the standby and all hosts | 13.0 (1) | never | 13.0 (1) |
| The leader from the standby and one host | 13.0 (1) | never | 13.0 (1) |
| The coordinators from each other, and one host from each in turn | 20.8 (1) | 20.8 | 13.0 (3) |

A leader that no host reaches can still "commit", so the first rule alone is worse than what we had. Nor is a majority enough to read a manifest, which is promised to outlast the loss of only one domain.
So nodes still count, but not those of any one domain. The lead now follows a link that keeps failing for whoever leads, which in the last row shortened the outage.

The third issue is gone with the count of nodes, and the second with the hold-off. For the first, each claim of the lead now carries 10 kB of padding, so a coordinator that cannot write a record cannot claim either.

**Still there.** A standby takes over from a leader that begins three terms in five minutes, since each new claim removes its challenge. A leader that wants to resign to a standby which cannot claim refuses that standby's calls, so the standby does not relay meanwhile.

## The limits in detail

- A standby also takes over from a leader whose terms keep ending, as when its path to etcd drops large packets. That can take two minutes.
- Coordinators count hosts that have an agent, and not jobs. Commands such as `import` are relayed, but do not move the lead.
- Nobody relays between hosts and nodes, or between the leader and nodes. A slow link counts as working if it answers within 3 s.
