# Disks that are sick but not dead

**Problem.** The store knew nodes that answer and nodes that do not. A node with a sick disk answers, and three outages followed.

- **A hung disk.** Its first 64 writes took all of the node's buffers. From then on the node told every writer to wait for its turn, and writers are
  patient with a node that says so. One such node was left out as the spare. With a second bad disk in the stripe it was needed, and every save waited out its deadline.
- **Repair** hashes each segment to one node, so it chose the same read-only disk in every round, for ever.
- **Two machines lost in a save.** The check before the commit made ten tries, which is 5 s if the nodes' processes have been killed. A machine that is off refuses nothing,
  so each try waited 3 s for the survey under way and 3 s for its own. With two paused nodes that took 61 s. A failure after 106 s had been reported, and was not reproduced exactly.

## Who should notice?

Writers cannot tell a hung disk from a long queue, and 256 hosts would each find out again in every save. The leader cannot either, since its surveys are served from the kernel's cache.
Only the node sees how long its calls take. So it times them (`node/disk_health.py`), reports a fault with each survey, and the leader passes that to writers, repair and `status`. Timing out the
calls themselves is no option: a thread that waits for a disk cannot be interrupted, and it still uses its buffer. These alternatives were reasoned about and not built.

**Two thresholds, because a wrong verdict costs so differently.** After 5 s a disk is *slow*. Writers leave it out only where the stripe stays as wide, and no longer believe its queue.
If all disks are slow, nothing changes. After 20 s with no write finished it has *hung*, and is given up. That can fail a save, so the time is as long as still lets the save fail within 30 s.
The price is that a store whose disks all finish nothing for 26 s now fails a save that it might have committed, where it used to bear 30 s of silence.

**Writes, reads and listings are timed apart.** A frozen file system still reads, so its fragments count. A disk that hangs on reads is worse than it looks: it takes fragments, and they
would count at the commit. Such a node counts as down.

**A disk that refuses writes is still offered to writers,** as a last resort. It answers at once, and a smaller save may fit, whose commit lets retention make room. Repair never chooses it.
Repair also turns for 30 s from any node whose rebuild has failed, since a node can fail for reasons that it cannot see in its disk.

## Results

`pytest -rP tests/integration/nodes/test_sick_disks.py` prints these. Six real nodes with 4+2, or eleven for repair, each sick one with two buffers in place of 64, and saves with a deadline of 30 s.
Seconds, from single runs on an overloaded machine (a load of over 100 on 32 cores). *Before* is 5f7c0ea.

| Disks | Before | First commit | Next commit |
|---|---|---|---|
| One hangs in `fsync`, one is read-only | deadline | 6.5 | 2.2 |
| One hangs on writes, one on everything | deadline | 8.7 | 2.1 |
| Two take 8 s for each file | 45, and then the deadline | 6.5 | 2.1 |
| One slow, one full, one with a failing `fsync` | 45, and then the deadline | 6.3 | 2.2 |
| Four hang on writes | deadline | 20.5 | 0.1 |

| Case | Before | Now |
|---|---|---|
| Five hang on writes | deadline, with no cause | fails after 25.6, and the next after 11.0 |
| Five are read-only | fails after 8.2, with no names | fails after 8.2, and the next after 11.2 |
| Two hang on reads | restores in 2.6 | restores in 2.6, and `tolerates` is 0 after 22 |
| A node dies, and another cannot write | not repaired in 120 | repaired in 15.6, of which 15 is the wait for the dead one |
| Two machines are lost before the commit | fails after 61 | fails after 13.7 |

The tests' disks are faked inside the node's process. Once, two real ext4 file systems on loop devices were stopped with `fsfreeze` under a job of eight hosts. Twelve saves of 64 MiB
all committed: the first in 6.1 s, the next six in 2.1 to 2.6 s, and the rest in 0.2 s, since the disks had by then been given up.

The simulator finds all three outages on 9b58de5, with `python -m simulation run 20 --aftermath NAME`: `hung disk` in 8 of the 20 seeds, `repair with a read-only disk` in 8, and
`two machines lost in a save` in 7. The new aftermath `two sick disks` fails there in 6 of 100. With the fixes, none of those seeds fails.

## What the first version got wrong

- It gave listings the same 20 s as writes. A node that hangs on everything is down after 3 s, but had not yet said why, so writers still believed its queue. The first commit took 21.5 s.
  A listing now counts as hung after 5 s.
- It gave a disk that was known to be slow the same 5 s of patience as any other, once for the data and once for the manifest. Every commit took 10 s. With 1 s for those, it takes 2 s.

## Not done

A save that loses two domains *after* they have acknowledged its fragments fails, even where enough healthy nodes remain to upload it again. The next save commits.
