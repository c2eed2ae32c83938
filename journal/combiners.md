# One agent of each group calls the leader

## The problem

Each host kept three connections to the leader, and made four calls for a snapshot. With the leader's scans of all parts in every round, that was about 1 ms of its CPU a host. At 4,096 hosts the aim of 0.25 s leaves 0.06 ms. And 25,000 hosts need more descriptors than a process usually has.

## The design

The hosts of each 256 ranks form a group. One of their agents, the combiner, gathers their requests by type, and sends a batch as soon as every host has asked, or after 0.2 s. The leader takes the batch apart, so no rule of a launch knows of groups. A launch of one group makes no further call.

- **A combiner keeps nothing.** A first design had it cache the view and report for its hosts on a timer. But the rules tell a live host from a dead one by the leader's own clock, which each `Watch` repeats. A batch of whole `Watch` requests keeps those proofs as they are.
- **Groups go by rank, and not by rack.** Racks may have no names, and 256 racks of 16 hosts would spend the whole budget on their calls alone.
- **The leader appoints the first host that asks.** A list of deputies would spare it some handshakes. But each dead deputy costs a timeout, and after 10 s of silence a host's mirrors are given up. So a host goes to the leader after one timeout, and speaks for itself after two combiners in a row are out of its reach. Every 30 s a combiner asks whether it is still the one, which joins split groups again.
- **Hosts do not go to the leader when their combiner says that it has lost it.** At each change of leader, all of them would. The combiner asks one host a second to take over.
- **A restart asks its last combiner first,** so only new hosts and the combiners connect to the leader.
- **A status leaves out what this leader has acknowledged** (`agent/abridging.py`). The leader refuses such a status from an agent that it does not know, or that another has replaced meanwhile.

## What each change gained

These are single runs of `python -m benchmarks.scale --writers 4096 --model fsdp --names 30`, which has 1,024 hosts, on five cores of an overloaded machine. Each row adds to the one above.

| | The leader's CPU for a snapshot (s) | ... beyond its CPU at rest | At rest (s/s) |
|---|--:|--:|--:|
| Before | 0.98 to 1.30 | 0.68 to 0.90 | 0.23 |
| Batches | 0.78 to 0.99 | 0.61 to 0.80 | 0.11 |
| Abridged statuses | 0.56 to 0.68 | 0.42 to 0.50 | 0.11 |
| Rounds that look only at the parts that have changed, and partners that are chosen once | 0.34 to 0.39 | 0.21 to 0.26 | 0.10 |
| No scan while no host is silent or replaced | 0.33 | 0.23 | 0.09 |

I had expected most from the batches. But half of what they left was the leader's own rounds, which had simply run less often while it was busy with calls.

## What failed

- The leader first served the requests of a batch one after the other. Each `Locate` can wait a second for the poll of the warm caches, so a restore took 82 s. Requests that may wait now do so side by side.
- At first only combiners sent heartbeats. Hosts that could not reach the leader then had no combiner, the standby counted none of them, and it never took over. The simulator found that in 2 of its first 40 seeds with groups. A host that has had no answer for 10 s now counts itself.

One seed in five of the simulator has groups of two or three ranks, and `simulation/cases/test_groups.py` has the scripted cases.

## What is left

The leader's calls and connections grow with the groups, but its bookkeeping still grows with the hosts: two statuses and two watches of each for a snapshot. The profile of that is flat. To go further, a combiner would have to merge its hosts' parts into one, and the rules about holders, silence and slow mirrors would have to move into it.
