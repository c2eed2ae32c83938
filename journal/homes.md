# Who reads a block from storage

> **Replaced in part.** Homes are now called owners. All hosts get [one table of them](one-answer-for-all-readers.md), and a peer is given up [by the time for which it leaves the link idle](scheduling-the-links.md).

**Problem.** A restore on 3,072 workers delivers 16 times the checkpoint. With each host reading for itself the nodes sent
21 times the checkpoint and the restore took 91 s; with sharing, 1.002 times and 12.6 s (32 machines, 24 nodes at 200 Mbit/s).
So each block needs one *home*. How do hosts agree on it?

- **Hashing.** Each MiB has a home by its address. No host needs to know what the others want.
- **An exchange.** Each host tells the coordinator its runs of blocks, once. Blocks that one host wants stay its own affair. The
  rest are cut into lots and dealt out by load and by size, with the number of readers of each.

Both are in c0c69cc, where `SHARDLINE_HOMES=hash` chooses hashing; it was added in 2251c38 and removed in 397772b. One run of each with
`shardline bench`, on one 32-core machine, 2 GiB unless it says otherwise. Exchange / hashing:

| | Restore, s | Between hosts, over unique | Busiest server over the mean | Agent's peak, MiB |
|---|---|---|---|---|
| Dense, 4 GiB, 16 onto 24 | **3.9** / 10.3 | 0.42 / 0.94 | 1.05 / 1.00 | 249 / 1,236 |
| Fully sharded, 512 onto 768 | **2.6** / 4.4 | 0.18 / 1.08 | 1.28 / 1.21 | 120 / 117 |
| Dense, 512 onto 768 | **6.1** / 7.4 | 6.67 / 6.66 | 1.12 / 1.81 | 136 / 131 |
| ... onto 32, weights only | **1.0** / 1.6 | 3.02 / 3.02 | 1.00 / 1.02 | 195 / 166 |
| ... onto 192, rows as columns | **4.9** / 7.4 | 3.62 / 3.39 | 1.20 / 1.26 | 254 / 232 |

The comparison is not quite fair either way. Hashing made 2 to 3 times the requests to nodes, as its unit is 1 MiB and not 4, which explains some
of its time. And it got the list of hosts through the same barrier, which a real one would do without. The other columns do not depend on that.

**Choice: the exchange.** Optimizer state is 84% of the bytes and mostly has one reader, which hashing sends over the network twice. A hashed
home cannot know when a block is done with, and hot blocks land where they land. The price is a barrier: hosts wait for each other, up to 2 s
(8 s at 3,072 workers) after the last arrival. Later ones form a cohort of their own.

**A home need not want its lots.** Picking homes among the readers saves a hop, but with experts nearly every block has its own set of readers,
and homes would read single blocks.

**Strips.** When rows become columns, every host wants a little of every block. If it wants under a third, it sends its boxes and the home
cuts them out. [At full count](rows-as-columns.md) that needed more.

**A lost home.** Each lot names two stand-ins, the same for all its readers, and storage comes last. On separate machines, killing an agent in
mid-restore cost 2.6 s of 32 and 6% more reads.

**Wrong first guess: when to give up on a home.** I gave one that says "waiting for storage" 10 s. On slow links that is an ordinary wait, and leaving only
lengthens the queue. So I made it 300 s and dropped the test for it. Review showed that a job with a shorter `timeout` then failed outright beside
seven healthy hosts. It is now a quarter of the timeout, and the test is back. [Later](slow-links.md) that quarter came to
count from the last delivery by any home.
