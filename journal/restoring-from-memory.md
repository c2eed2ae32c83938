# Restoring from memory

> **Replaced in part.** A fence now spares [all whole snapshots](fences-end-no-snapshot.md) and not only the restored one, and a live job [keeps no arena for a reader](a-census-of-the-holders.md#readers).

**Problem.** After a crash the newest state was in the hosts' memory, and yet the restart waited until it had been uploaded, and only then began to read.
With 16 hosts on links where a mirror takes 7 s and a commit 30 s, the slowest rank had its state 33 s after the workers died, 57 s after a lost host, and 139 s with storage at a quarter of its speed.

**Choice.** A sealed part already has the addresses and checksums of its upload. So the leader makes the snapshot's manifest from its plan, with holders in place of nodes, and an ordinary restore reads that.
The warm cache now finds bytes by their seal too, so there is one lookup. [The architecture](../docs/architecture.md#a-restore-from-memory) has the rest.

## Never a mix

Memory can be lost after one rank has its bytes and before another has. So the pin is tentative, and one change to the run's record settles it, refuses it, or starts a new round. A new leader needs nothing but that record.

| Option | Why not |
|---|---|
| The ranks agree in the leader's memory | A new leader cannot know that some rank has returned |
| A barrier in the default restore too | It deadlocks a program that restores its ranks in turn from one thread. The commit is agreement enough there |
| Turning to storage under a new pin | Every rank would read again. The commit has the same bytes, so it joins the same pin |

The price is that a restore which raises may already have written to the state. The default restore therefore reads early only if there is a commit to fall back to.

## Adoption and lending

Fencing used to void all of the old launch's work. It now spares the one snapshot that the new launch has restored. A crash loop keeps the oldest such snapshot, since dropping it would start the commit again each time and none would ever end.

A worker has three arenas: for the held snapshot, for one that is being committed or lent, and for the next. Two versions of lending were wrong, and the simulator found both.
The first did not count a snapshot that was still being uploaded, so a reader could cost the job a snapshot.
The second let the job take its snapshot back from anybody. A second writer that had restored it beside the live job then fenced that job, adopted nothing, and lost all steps since the last commit when it failed at once.
Now only readers give a snapshot back.

## Measured

The time is from the failure until the slowest of 16 ranks has its state, with 16 MiB a host on links of 20 Mbit/s. The crash came 3 s into a mirror.
Each figure is one run on four cores of a busy machine, so they only show what each change gains. [performance.md](../docs/performance.md) has the benchmark's figures.

| Failure | Before | With `"held"` | By default |
|---|---|---|---|
| The workers die | 33 s | 3.6 to 4.1 s | 33 s |
| The same, with storage at a quarter | 139 s | 4.2 s | not run |
| One host is lost | 57 s | 9.6 s | 37 s |
| Four hosts of one rack are lost | 57 s | 10.3 s | not run |
| One host's link falls to 5%, and the restart leaves it out | not run | 13.5 s | not run |

- **When the workers die,** starting and joining 16 workers took 1.3 to 2.0 s, reading 1.6 s and settling 0.4 s. Hosts read their own parts locally, but the small values that all ranks share go from a holder through an owner,
  and each new connection waits in link queues that the rescue has filled. Reading those straight from a holder might save 0.5 s, and was not tried.
- **A spare** must get one part over one link, which takes 7 s. While that link also carried the rescue, a lost host took 22 s, though on two cores. With the rescue giving way it took 9.6 s.
- **By default** a lost host took 46 s at first, where the links allow about 28 s. The partner has two parts to send, and waited its turn at the nodes for each. With that host skipping the queues, and the rescue giving way, it took 37 s.
  About 4 s of the rest go to the newest snapshot, whose commit starts at once and is dropped when the lost host has been silent for 2 s.

**What failed.** Pausing an upload in the middle of a payload keeps a node's permit, and makes the node look slow, so the rescue gives way between sections.
Waiting for a sign of life from every host before the rescue begins saves those 4 s, but a host that is only late then costs a second commit.

## Giving way sooner, and more than once

`traffic.txt` of `benchmarks.failures` showed two holes in the rule that a restore goes first.

1. A restore begins with small reads, each on a new connection, and those made no rescue pause. On busy cores they waited in its queues for 2 to 9 s.
2. An upload began anew only once. With rows as columns it did so in a gap between two replies, and then took up to half of the links for the last 13 s.

Now a host's rescue also pauses for the first 2 s of each read of its own restore of `"held"`. And an upload that has stored nothing begins anew as often as it is asked, for 10 s.
The two commits ran in turn on 32 quiet cores, with the same nine failures. Each cell has the median and the range in seconds. The two changes were not timed apart.

| Row | b8d8a106 | 9e1c6875 |
|---|--:|--:|
| `columns-workers` | 14.2 (12.7 to 19.4) | 10.6 (10.1 to 15.1) |
| `columns-rack` | 19.7 (17.0 to 22.1) | 16.2 (14.8 to 19.5) |
| `host` | 8.3 (8.2 to 9.6) | 8.0 (7.9 to 8.9) |
| `sick` | 10.6 (9.7 to 15.5) | 10.3 (9.7 to 14.2) |

The price is a later commit, by the pause and by the first section's bytes that are sent again. A default restore ends with that commit, so its own reads cause no pause.

**What failed.** The first version paused for the whole read. A restore that reaches no holder waits for the rescue, and so starved what it needed: in the simulator that commit took 288 s in place of 9. It now takes 11 s.

## The mechanism in the code

With a *memory folder*, the agent hands its workers empty files for their arenas (`blanks.py`). A sealed part is then a folder with links to its arenas, and a description that has all that the leader must be told (`files.py`).
A new agent takes over the parts that no other has locked, once the leader has confirmed their launch (`keeping.py`). The same kind of lock tells it which workers have died (`folder.py`).
When memory is short, it *spills* a dead job's parts to the host's disk, which needs neither the leader nor a node (`room.py`).

Memory can be lost, so such a pin is *tentative*. A worker that has its bytes says so, and waits. One write to the run's record then decides for all ranks (`coordinator/launch/restores.py`).

| The pin is | By default | With `"held"` |
|---|---|---|
| settled, and all ranks return | when the rescue is over, and the latest commit is this snapshot | when all ranks have their bytes, or the snapshot is committed |
| given a new *round*, and all ranks read again | when the rescue is over, and the latest commit is another | when a part is lost, or the job has taken the snapshot back |
| refused, and all ranks raise | | when a rank has ended without its bytes, or there is nothing to fall back to |

The pins also tell the old launch which snapshot to keep for its readers, so a new leader keeps the same one.

The ranks' first snapshot or save names what they have restored. The write that fences the old launch therefore also notes the snapshot as *adopted*, which lets that one commit behind the fence (`_adopt` in `coordinator/records/rules/saves.py`).
Any newer commit or rewind removes the note. On each host, the rescue's upload gives way while the agent serves a restore (`agent/link.py`).

After a commit, its bytes are still in the arenas. The agent keeps those when the workers die, and we call them its *warm cache* (`agent/save/warm_cache.py`). It finds them by their seal, as it does a snapshot's parts.
The manifest says which agent uploaded each segment, and at the start of a restore the leader asks those agents whether they still have it (`coordinator/launch/warm.py`).
So after a crash, most bytes come from the hosts' memory and not from a disk.

An arena may be overwritten by a later save. A worker therefore raises a counter in the arena before each copy, and the agent serves nothing if that counter has moved.

## Rare cases of a restore from memory

- `"held"` does wait for a failed job's `save` that is newer than all its snapshots, since that has no mirror. It waits for silent hosts as a rescue does, and for up to 10 s more under a new leader.
- A snapshot whose mirror is not done is chosen only if the restart has all the hosts that it still needs. The held one before it stays until one of them is committed.
- Readers share a snapshot that is new enough for them. Otherwise they wait for the readers of the older one, and after 60 s have it taken from those. A `describe` counts as reading until its restore ends.
- A job that crashes again and again keeps the snapshots of up to three dead launches: the oldest, whose commit has got furthest, the newest that is held, and the newest. A host that lacks the memory moves them to disk, and serves them from there.
- While a host serves a restore, or begins its own of `"held"`, its part of a rescue sends only one section in 10 s for each segment. Mirrors, a live job's commits and a rescue for which some agent must stop do not give way.
