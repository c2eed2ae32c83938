# Streamed segments

> **Replaced in part.** An import now [writes large segments too](import-segments.md), and a fragment that is lost in mid-stream [goes to another node at once](nodes-that-restart-in-a-save.md).

## The problem

A segment was 32 MiB whatever the size of the save, and each of its ten fragments was a file, a request and two fsyncs. The benchmarks kept the user's counts of workers
and tensors but scaled the bytes down, so they never showed what follows from that: a save of 5 TB is 1.5 million files, and the leader cannot restart once it has to list twenty of them.

## Options

Only the last was built. The others were reasoned about, and there are no measurements of them.

| Option | Verdict |
|---|---|
| Keep small segments, and pack many into one file on each node. | Each node then needs an index of its packs, and deleting or rebuilding one segment needs compaction. The leader still tracks 1.5 million fragments. |
| Make segments 2 GiB, and code each in memory. | Ten at once would cost an agent 25 GiB, and nothing would be sent until a whole one was coded. |
| Append with one request for each 32 MiB. | The files are few, but the node must keep open files for clients that it cannot see, and time them out. |
| **Make segments up to 2 GiB, and stream each fragment over one request.** | Chosen. A connection that closes takes its unfinished file with it. |

A fragment has no header, and its checksums are seeded with the segment's id and the block's number, but not with the segment's size. So a large fragment is byte for byte what a small one
would be if it went on. Format 2 is therefore format 1 with a higher limit, and one reader, one scrub and one repair serve both. Addresses still come in units of 32 MiB, now called sections,
so the planner did not change.

A host cuts its share into ten segments, or a multiple of ten beyond 20 GiB, so that its streams end together. A share of 320 MiB or less is cut as it was before.

## What a stream still costs

Each section waits for a turn at the node, as each fragment did before. Leaving that to TCP would put 400 streams on a node's link at once, which is what
[drowned the heartbeats](slow-links.md). Holding one turn for the whole stream would deadlock, since a stream needs turns at ten nodes together. So a save of 5 TB has 25,600 requests, files
and pairs of fsyncs, but still 1.5 million turns of three small messages each.

## Losing a node partway

| Option | Verdict |
|---|---|
| Finish on the other k+1. | A second loss would then make the host send up to 2 GiB again, and repair would have more to rebuild. |
| **Seal the segment at that section, and go on in a new one.** | Chosen. The rest gets a whole stripe. The cost is more files in that one save. |

If two nodes are lost within one section, too few fragments are left, and the segment is written again from the arenas. A node that is merely outrun in mid-stream loses all that it had of that
fragment, where it used to lose 4 MiB.

## Measured

`python benchmarks/host_share.py DIR` on 135e6c0: one host of eight workers, 19.5 GB, twelve nodes on one disk, every restored item checked. Each row is one run. Other work kept the machine's load
near 100 on 32 cores, so the seconds say little.

| | Files | Write requests | Agent's own memory | Commit | Cold restore |
|---|---|---|---|---|---|
| All well | 110 | 110 | 371 MiB | 14.5 s | 8.0 s |
| `--kill-node-after 4` | 173 | 180 | 372 MiB | 22.8 s | 8.8 s |

The same share would be 5,830 files in format 1.

## What went wrong, and what is left

- With k of 3, 5, 6 or 7, a section does not end on a page of the disk, so every later append would have gone through the page cache. The node now receives each section at the offset within
  its buffer that it will have within the file's pages.
- The first version took a start time of 0 for "none", and a test on virtual time found that the writer then gave up on busy nodes too early.
- `import` still writes one section to a segment, since it cannot read its source a second time if a stripe is lost.
