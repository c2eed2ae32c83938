# Where the fragments are, with 500 checkpoints kept

## The problem

The leader learnt where fragments are by asking each node for everything. In format 1 a new leader's first survey took longer than its timeout once about 22 checkpoints of 5 TB
were kept, so it never began, and neither did a node with 30. [Streamed segments](streamed-segments.md) cut the files 58 times, which only moved that cliff. Five things still grew with what is kept:

- Every survey named every save, in the request and in the reply, twice a second.
- Every sweep listed every run, and a node's start synced every folder.
- A census had a row for each node, though only ten of 512 hold anything of a segment.
- `ls` read every manifest whole, and took a census of every checkpoint.
- Repair compared every node's state for every checkpoint in each round.

## The trade-off: write the placement down, or ask

**Written in the manifest**, the placement is two bytes for each fragment, with repair's moves as exceptions in the catalog. I measured its core in a script of a dozen lines, and did not build it
into the product. **Asked of the nodes**, it is 12 bytes for each fragment, which a new leader must be sent again.

| For 500 checkpoints of 25,600 fragments | Written down (the script) | Asked (the product) |
|---|--:|--:|
| What a new leader reads | 47 MB | 154 MB of listings, and 22 MB of manifests' heads |
| The leader keeps, besides the segments | 26 MB | 154 MB of listings, and 90 MB of censuses |
| CPU time to take that in | 0.3 s | 1.3 to 1.5 s for the censuses, and the surveys |
| CPU time to count `tolerates` anew when a node is lost | 0.04 s | 0.07 to 0.11 s |

The times on the right are 500 times those of one checkpoint, below. So writing it down is about five times cheaper. But it says only where fragments were put. An emptied folder, a deleted file and a disk from last week all make it wrong, and wrong in the direction
of "safe". To find that out the nodes must list their disks anyway, and the leader must compare, so it is the second design with more parts: the exceptions, of which one dead node makes 200,000, would need a place
outside the run's record, which etcd limits to 1.5 MiB. Asking meets every limit with room to spare ([the figures](earlier-measurements.md#at-the-real-size)), so asking stayed.

## What was built

- **A node keeps an index in memory**, and numbers its changes. A survey brings those after the leader's cursor, 64 at most. The node keeps nothing for each leader, so a lost reply or a second leader needs no care.
- **Each survey does a fixed amount of checking**: the runs' folders, 64 saves' folders in turn, and 0.2 s of listing, newest first. Every 10 s one save is listed though it looks the same, which finds a file that was cut short.
- **A checkpoint is unknown until every node that is up has listed it.** A restore has its own listed out of turn. Repair leaves an unknown one alone, a drain does not count it, and `ls` says `null`.
- **A census has a row for each holder.** It is kept until some node's listing of that save changes.
- **The catalog notes how long the manifest's list of segments is**, so repair and `ls` read 44 KB of it.

| CPU time, on a loaded machine | Before (135e6c0) | After |
|---|--:|--:|
| A node's listing for one survey, with 20 / 500 / 5,000 saves (ms) | 0.38 / 5.8 / 52 | 0.18 / 0.42 / 0.42 |
| Its bytes, both ways | 1,696 / 42,856 / 440,546 | 60 / 68 / 68 |
| Folders synced at a start | 43 / 523 / 5,023 | 43 / 72 / 55 |
| Taking a census, on 64 / 512 nodes (ms) | 1.7 / 9.7 | 2.6 / 2.9 |
| Counting `tolerates` from it (ms) | 0.53 / 3.9 | 0.13 / 0.21 |

**`ls` may leave a count open.** Waiting for it would take several seconds after each change of leader, and a number would be a guess. `ls` still waits when at most 64 checkpoints are uncounted, so a small store
sees `null` only if its nodes take seconds to list.

**The false alarm.** Nodes delete a retired save as soon as they have the note, and the leader shows the change only once enough of them do. In between, `ls` and repair saw a checkpoint without fragments.
Both now ask whether the note that was sent declares the save dead.

## What failed, and wrong guesses

- **Syncing an old save's folder when it is first listed.** That kept a start short, but on a busy disk a survey then took over 3 s, which makes a live node look down. A start now syncs each run's newest save
  and the 32 that changed last. Each rename is synced at once, so no other folder can have a name in doubt.
- **That the checkpoints would be the cost on 512 nodes.** With an empty store the leader already used 42% of a core. A profile showed a fifth of it in a check that compared each node's announcement with every other node, and most
  of the rest in sending 2,500 small messages a second. The check now has a short cut, and the nodes of a large store announce themselves less often.
- **That summaries cost only memory.** A garbage collection walked 1.3 million segments and stopped the leader for half a second. They now lie in tuples, which the collector learns to skip.
- **That requests pile up behind a paused leader.** Two tests of dropping them passed without the fix. A retry needs a new connection, which a paused leader does not greet, so only the first request waits there. The long queue
  had been the lock under which holders were looked up for one host after another. They are now looked up once for all hosts, and the leader drops a request whose client has hung up, before and after working on it.

## A margin that stayed too low

In seed 8007556, `ls` said for good that a whole checkpoint could lose one domain instead of two, because the leader noted the nodes' version before it read the manifest, and looked at which nodes were up only afterwards.
A node that was down at that look, and back before anybody asked for the version again, left the low count looking current, so the leader now keeps a count only if the version is the same at both moments.

## What still grows

A run's record lists its checkpoints, and goes to every node at each change, so a save costs a little more for each checkpoint of its own run. A survey names each run's note. The leader's idle rounds
look up one version for each checkpoint. A checkpoint in format 1 is 58 times as large in all of the leader's tables.
