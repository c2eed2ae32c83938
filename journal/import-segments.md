# Large segments for an import, and the scrub of a large disk

## The import

An import wrote one segment for each 32 MiB, because the writer wanted a whole segment in memory. It needs the bytes again when a node fails in mid-segment.
At 5 TB that is 1.5 million files, where a save has 25,700.

Holding three segments of 2 GiB would take 6 GiB, and spooling them would need a disk of that size. Neither was built. The writer now takes a function that reads
a section, and calls it again if it must. A member of a zip archive can only be read from its start, so each of three readers takes a third of the segments, and reads on without jumping.

Importing 4.0 GB of safetensors into 10 nodes on one busy machine, three times each:

| | Files | Peak memory (MiB) | Seconds |
|---|---|---|---|
| Before | 1,210 | 412, 403, 408 | 4.6, 4.3, 4.8 |
| After | 110 | 342, 366, 365 | 4.7, 4.9, 4.3 |

By arithmetic, 5 TB is now 2,330 segments and 23,300 files. That size was not run. One thing is new: the streams to the nodes stay open while the next section is read,
so a source that stalls for long can cost a segment its nodes.

## The scrub

`python benchmarks/scrub_pass.py` runs the real scrub over sparse files, and counts the sections in place of reading them. It needed no fix.
The scrub lists one save at a time, so its memory follows the largest save and not the disk.

| Disk | Files | Files of one save | Covered | Days | The peak of memory rose by |
|---|---|---|---|---|---|
| 3 TB | 12,100 | 400 | all | 1.03 | 0.0 MiB |
| 30 TB | 120,994 | 400 | all | 3.00 | 0.0 MiB |
| 30 TB | 120,994 | 4,000 | all | 3.00 | 1.2 MiB |
| 30 TB | 120,994 | all of them | all | 3.00 | 35.7 MiB |

A save of 5 TB has 400 files on each of 64 nodes. The last row is one save of 30 TB on a single node, and shows that the benchmark can miss its limit of 8 MiB.
