# When rows become columns

> **Replaced in part.** A host's boxes are now joined after all, and a large lot [spans many sections](lots.md).

This is the full count with 2 GiB. What changed for 5 TB is in [lots.md](lots.md).

**Problem.** Every host then wants strips of nearly every block. With `shardline bench --writers 2048 --readers 1536:transposed --threads`
(2 GiB, dense, 0ba9a5e) the nodes sent 1.00 times the checkpoint. But the busiest agent was at 1.74 times the mean, against a limit of 1.5,
and an agent's memory peaked at 684 MiB, where its share is 11. One run of each, on a 32-core machine that had other work, so I give CPU and not time:

| Before / after | Busiest agent | ... serving alone | Agent's peak, MiB | Agents' CPU, s |
|---|---|---|---|---|
| Dense, 2,048 onto 1,536 | 1.74 / **1.26** | 2.59 / **1.39** | 684 / **243** | 771 / **442** |
| Fully sharded, 512 onto 192 | 1.01 / 1.01 | 1.00 / 1.00 | 676 / **295** | 99 / 88 |
| Fully sharded, 2,048 onto 1,536 | - / 1.08 | - / 1.09 | - / 242 | - / 802 |
| Experts, 2,048 onto 1,536 | - / 1.30 | - / 1.57 | - / 233 | - / 322 |

The nodes sent 1.00 times in all. The old code was not run fully sharded at full count: planning alone took 457 MiB a host, 86 GiB for all.

## The imbalance

A host told the coordinator one density for each run of blocks. A run was a whole segment, so the weights in it, of which half is wanted, were
averaged away by the optimizer state, of which a hundredth is. I replayed the real plans through `share_out` and counted each trip's bytes,
which gave nearly the measured figures.

| Replayed, dense on 1,536 | Busiest agent | ... serving alone | Runs a host |
|---|---|---|---|
| As it was | 1.80 | 2.80 | 185 |
| Cut runs at every block where the density crosses a third | 1.47 | 1.85 | 1,177 |
| ... at every MiB | 1.44 | 1.82 | 277 |
| ... and send strips up to two thirds | 1.42 | 1.91 | 192 |
| Cut at every MiB, at a third and at a twelfth | 1.32 | 1.57 | 332 |
| ... and weigh each lot by what each reader will be sent of it | 1.30 | 1.39 | 332 |
| **... and halve a lot that outweighs a host's fair load** | **1.20** | 1.43 | 332 |

I took the step at a third for the whole cause: a lot just over it is sent whole, at three times the bytes. But with nearly all sent as strips the
imbalance stayed, because a density of 0.3 was still averaged with one of 0.002. The step does matter for a lot on the border between hot and cold. A test
with such a border gave one home 2.2 times the mean, hence the halving. Last, readers counted 32 bytes for describing each strip towards the third, and the
coordinator did not. Using one rule took the measured 1.53 to 1.39.

`share_out` took 74 ms for this, against 46. For the ordinary dense restore on 3,072 it took 76 against 69, and the replayed balance was 1.23 against 1.21;
for the experts, 1.22 against 1.26.

## The memory

It was not data. Each worker has a *piece* of each chunk, so a host had up to 1.7 million, at 72 bytes each and in several copies. An ordinary restore has
3,000 to 12,000. I weighed three ways, and built the last.

- Merging the boxes of a host's workers saves a factor of 8 at most, and the workers still need their own pieces.
- Keeping only the manifest's packed pages needs least memory, but they are not in order of address, and would be unpacked again and again.
- **Keeping the chunks, and working out pieces in rounds** of 65,536. Each worker gets a plan for each round. An ordinary restore is one round.

The price is that pieces are found twice, and that the window drains between rounds. A fully sharded host's ordinary planning went from 3 to 5 ms, which now
includes working out its wants. The chunks still grow with the manifest: 16 MiB for 634,000.

The first version peaked at 332 MiB. I blamed the threads that cut strips, and allowed only four: 299. More was in malloc's arenas, since each thread that had
once worked out a round kept about 20 MiB. On the event loop: 242. Of that, about 50 is Python, 43 the window and 30 the buffers for storage.

## A host that came late

In one run under load the nodes sent 1.49 times the checkpoint, and one agent was at 4.4 times the mean. The excess was what one host's strips touch, so I
take it to have missed the exchange and read all that alone. Dense hosts have from 15,000 to 1.4 million pieces, and plan for very different times. Now a host
says so while it is planning, and the others wait up to six times as long as for a silent one. A host that is later still, or silent, reads alone as before.

**Not run: 3,072.** 1,536 took about 50 GB of this machine's 125, and others were using it. Replayed, dense, the busiest agent is at 1.37, and at 1.61 in
serving alone: the lots there are no larger than the MiB by which hosts report.
