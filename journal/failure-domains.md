# Failure domains

> **Replaced in part.** `--domain` [has no default](backups-and-guesses.md#shardline-node-requires---domain) any more, and [voters](voters.md) have replaced the witnesses.

**Problem.** The store took every node to fail alone, but a storage server has several disks and so several nodes. Stripes went to
nodes that were neighbours by name, which are the disks of one server. On 3641bd7, with six servers of four disks, `ls` said that a
checkpoint of 512 MiB tolerated two losses. One server was then killed, and the restore found 7 fragments of the 8 that it needed.
The history checker could not have seen this: its nodes fail one by one, and it rations losses by the store's own count.

A node now names its domain, by default its machine. Placement, the commit check, witnesses, repair, drain and `tolerates` count domains.
The same six servers, each with a host name of its own and no `--domain`, go from `tolerates` 2 to 1 when one is killed, and restore.

## How many fragments may a domain take?

`benchmarks/domains.py` counts where 4,096 segments go. d42edbb has all the rules behind `--rule`, and b4026f9 has the one that was kept.
*Stored* is over the save's size. *Fatal pairs* is the share of all pairs of disks whose loss together loses the save.

| Servers x disks | Rule | Code | Stored | Domains tolerated | Fatal pairs |
|---|---|---|---|---|---|
| 64x1, 64x8 | either | 8+2 | 1.25 | 2 | 0 |
| 6x4 | **one in a domain** | 4+2 | 1.5 | 2 | 0 |
| | two in a domain | 8+2 | 1.25 | 1 | 0 |
| 3x8 | one in a domain | 2+1 | 1.5 | 1 | 17% |
| | **two in a domain** | 4+2 | 1.5 | 1 | 0 |
| 2x8 | one in a domain | 1+1 | 2.0 | 1 | 13% |
| | **two in a domain** | 2+2 | 2.0 | 1 | 0 |

Neither rule wins everywhere. On six servers, two in a domain would store a sixth less, but with one server down nothing would be left for a
rotten block or a slow node, and a save would have to wait for its slowest server. That is the slack for which [k+2 was chosen](choice-of-code.md).
On two or three servers the second domain of margin is out of reach either way, and two in a domain costs no byte and survives any two disks.

**Choice: one in a domain, and two only where one would leave a single parity fragment** (b4026f9; d42edbb always put one).

## How wide is a stripe on uneven domains?

A stripe over all domains gives each the same bytes, however few disks it has. *Fullest* is that disk over the mean.

| Disks in each server | Over all domains (`--rule all`) | Fullest | **The width that spares the fullest disk** | Fullest |
|---|---|---|---|---|
| 4, 4, 4, 4, 4, 3 | 4+2, stores 1.5 | 1.33 | 3+2, stores 1.67 | 1.00 |
| 8, 8, 8, 8, 8, 1 | 4+2, stores 1.5 | 6.83 | 3+2, stores 1.67 | 1.00 |
| 8, 8, 1 | 2+1, stores 1.5 | 5.67 | 1+1, stores 2.0 | 1.00 |
| 8x12, 8x8 and 8x4 | 8+2, stores 1.25 | 1.11 | the same | 1.11 |

The narrower stripe stores more in all, but less on the disk that fills first. One gap remains: on 8, 8 and 1 the small server rules out two
fragments in a domain, so 12% of the pairs of disks are fatal there.

## A store of one domain

It could commit with a warning, but nobody reads the warnings of a job that runs for months. It fails every save at once, and the reason
says how to go on. This also strikes several nodes that are started by hand on one machine, even on different loopback addresses. They need `--domain`.

## Checkpoints from before domains

Where fragments lie is asked of the nodes and not stored, so nothing had to be converted. 3641bd7 wrote 256 MiB as 8+2 on 24 nodes, which were then
started as six domains. `tolerates` said 0, and 1 when it was next asked, 9 s later: repair had copied the crowded fragments. One domain was then killed,
and the checkpoint restored. It cannot reach 2, since ten fragments on six domains leave two in some.

Such a checkpoint is the leader's worst case, since every segment needs work. At 5 TB, repair listed all jobs for every round of 5 s.
It now lists the 32,768 most urgent. Seconds for one examination, from single runs on a machine that was overloaded (a load of 45 on 32 cores):

    python benchmarks/bookkeeping.py --nodes 512 --disks 8 [--crowded]

| | All jobs (b4026f9) | The most urgent |
|---|---|---|
| Crowded | 31.2 | 12.9 |
| Crowded, one disk lost | 26.5 | 11.1 |

The cap was also meant to shorten the longest pause of the leader's event loop, and these runs do not show that: it was 0.6 to 0.9 s without the cap,
and 0.5 to 0.9 s with it. On 64 nodes of one disk each, examining a checkpoint that has lost a node takes 2.0 s either way.
