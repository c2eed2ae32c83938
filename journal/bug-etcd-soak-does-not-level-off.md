# The soak on etcd did not level off

**How it showed.** `make faults` failed its check `soak-etcd` on 9c4015d. In the four quarters of 1,000 saves, a member's memory was 109.2, 129.2, 130.9 and 139.2 MB. The last may exceed the second by only 5% and 1 MB.
The review of 9c4015d found it. Every restore in that run was right.

**The memory does level off.** The unchanged soak ran once on cc5024c with 2,400 saves, which made 12,800 writes. It failed the old check too. These are the medians of each 200 saves:

| Up to save | 200 | 400 | 600 | 800 | 1,000 | 1,200 | 1,400 | 1,600 | 1,800 | 2,000 | 2,200 | 2,400 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The member's memory, MB | 101 | 121 | 127 | 129 | 133 | 133 | 139 | 142 | 144 | 145 | 144 | 144 |

**The cause** was in the check, in two ways.

- etcd keeps its last 5,000 writes in memory. The soak filled that log with entries of 6,400 bytes, and the real ones have about 9,700, so memory rose until they had replaced the filler.
- Go's heap keeps holes between live objects, and those grow for some thousands of writes more. After 11,000 real writes the collector's target, which follows what is live, was 94 MB. It was the same in another run after 4,500, whose resident memory was 18 MB higher.

**The new check** has the same limits, faults and seed. It still needs a second reader.

- The log is filled after the first quarter, with entries as large as the mean of the real ones before. That alone was not enough: one such run failed with 143, 153 and 162 MB in the last three quarters.
- A member's memory leaves out what Go's heap holds beyond that target. So a leak of live objects, or one outside the heap, counts in full, and 5% is of a smaller figure. Holes that grew for ever would not show, and only the long run speaks against those.
- The database counts its bytes in use, since its file never shrinks and tells only of the largest burst.

**The test** is the soak. Each of these ran once, on 77d0a07.

| Quarters 2, 3 and 4 | The member's memory, MB | The database, MB | Result |
|---|---|---|---|
| The store as it is | 124.0, 124.0, 126.2 | 0.9, 1.1, 0.7 | Level |
| With two old bugs put back: an hour of history, and a log that is seldom trimmed | 253, 282, 320 | 7.5, 22.9, 37.9 | Fails on both |

**What it costs.** Nothing in the store has changed. A member needs memory for about 5,000 times the size of a write. No soak has had a run with many kept steps.
