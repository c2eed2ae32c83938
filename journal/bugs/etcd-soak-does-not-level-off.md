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

**The new check** has the same limits, faults and seed. [A second reader](../replaced-tests.md#the-changes-since-cc5024c) has since put back the database's file, and has given the holes a bound of 20 MB.

- The log is filled after the first quarter, with entries as large as the mean of the real ones before. That alone was not enough: one such run failed with 143, 153 and 162 MB in the last three quarters.
- A member's memory leaves out what Go's heap holds beyond that target. So a leak of live objects, or one outside the heap, counts in full, and 5% is of a smaller figure. The holes have a line of their own.
- The database counts its bytes in use as well as its file, which never shrinks.

**The test** is the soak. Each of these ran once, on 77d0a07.

| Quarters 2, 3 and 4 | The member's memory, MB | The database, MB | Result |
|---|---|---|---|
| The store as it is | 124.0, 124.0, 126.2 | 0.9, 1.1, 0.7 | Level |
| With two old bugs put back: an hour of history, and a log that is seldom trimmed | 253, 282, 320 | 7.5, 22.9, 37.9 | Fails on both |

**It failed once more, for a real leak.** The second reader's one run, on 595cfb8 with those two lines, failed. It took 1,420 s on two crowded cores. Every restore was right.

| Line | Quarters 2, 3 and 4 | Limit |
|---|---|---|
| The member's memory without holes, MB | 114.4, 119.0, 122.3 | 121.1 |
| The same with holes, MB | 135.8, 148.5, 162.7 | 162.6 |
| The catalog's records, kB | 11.8, 12.8, 13.2 | 12.9 |
| The database's file, MB | 1.7, 2.4, 2.4 | 2.3 |

The first and third lines are not the reader's, so the check fails without the added ones too. [The run's record grew after each change of leader](closed-launches-pile-up.md), by up to a third in one soak, and with it each write that etcd keeps.
That explains the records. It probably explains the memory too, but no run has shown that by itself.

With that fixed, and the check as it was, one run on 843bdf8 passed. Its record had 65 launches at each look.

| Line | Quarters 2, 3 and 4 | Limit |
|---|---|---|
| The member's memory without holes, MB | 124.0, 123.8, 128.7 | 131.2 |
| The same with holes, MB | 144.3, 148.7, 152.9 | 171.5 |
| The catalog's records, kB | 11.3, 11.5, 11.6 | 12.4 |
| The database's file, MB | 2.1, 2.1, 2.1 | 2.7 |

**Two lines can fail with no leak.** The agent's memory goes back and forth between about 114 and 120 MB, so its median can rise by 6.4 MB where 6.7 are allowed. That happened in the soak on SQLite.
And a coordinator has 41 descriptors while it leads and 33 while it stands by, so one unplanned change of leader can swap the quarters in which it mostly leads. Neither has failed a run, and neither limit was changed.

**What it costs.** A member needs memory for about 5,000 times the size of a write. No soak has had a run with many kept steps.

## Go counts pages that it has never touched

The soak [failed on 022a1c9a](../checks/faults-on-022a1c9a.md) with 107.8, 112.7 and 116.3 MB, where 114.2 were allowed. Our guess was that the filler had been sized while the records still grew.
One unchanged run on f82608e8 also recorded the member's metrics and the size of each entry in its log. It passed, with 109.5, 106.0 and 109.8 MB. These are the medians of 32 or 48 saves, from save 288 to about 950:

| What | Least and most |
|---|---|
| Keys, leases and watches | 5, 0 and 0 |
| Revisions that are not yet compacted | 36 to 62 |
| Goroutines | 97 to 98 |
| The last 5,000 entries of the log, MB | 38.6 to 38.8 |
| The collector's target, which follows what is live, MB | 78.1 to 80.4 |
| Anonymous memory outside the heap, as the soak reckoned it, MB | 4.3 to 9.0 |

So the guess was wrong: the filler had 7,827 bytes, against 7,785 in the run that failed, and real entries replaced it with no growth. The records gain about 0.5 kB, as the store's lists up to 1,024 terms.

Only the last row moves, by 4.7 of the 6.4 MB that are allowed. The soak took the heap's size from Go, which counts a page from when it is allocated, and the kernel only once it is touched. That row fell by 1.4 to 2.8 MB each time the heap took new addresses, and rose in between.
The soak [now asks the kernel](../replaced-tests/etcd-heap-in-the-soak.md) how much of the heap is resident. The run that failed recorded none of these figures, so this is its likely cause, and not a proven one.

One run of only 160 saves had both measures. After the log was filled, the memory outside the heap rose from -0.2 to 2.1 MB by the old one, and from 8.5 to 9.1 MB by the new. That run ended within the warm-up, and failed on the records and on two counts of descriptors.
