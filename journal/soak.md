# A thousand saves in a row

**The problem.** A store runs for months, and no test lasts long enough to show a slow leak.

`python benchmarks/soak.py [--etcd 3]` makes 1,000 saves of 8 MB from four ranks on two hosts, and checks a restore by
a new launch after every fourth. Every third save is disturbed: a node, etcd member or agent killed, any server or an
agent paused, a skip, a rank lost, a deadline missed, the leader deposed. A restart would hide a leak, so the processes
whose memory is measured are only ever paused. It fails if the median of the last quarter exceeds that of the second by
5% and a little noise. It takes 12 to 13 minutes.

Medians of quarters 2 and 4. Only the saves that lacked a rank failed: 936 committed on SQLite, and 939 on etcd.

| | SQLite | etcd |
|---|---|---|
| workers: MB, descriptors | 56.7 to 58.1, 29 to 29 | 56.8 to 58.5, 33 to 33 |
| agent | 69.6 to 70.0, 21 to 21 | 70.2 to 70.6, 21 to 21 |
| node | 65.2 to 65.2, 23 to 22.5 | 64.9 to 65.1, 24 to 24 |
| coordinator | 57.2 to 57.4, 34 to 34 | **56.9 to 68.0**, 31 to 30.5 |
| etcd member | | 185 to 195, 29 to 29 |
| each node's disk, MB | 6.4 to 6.4 | 6.4 to 6.4 |
| the catalog's records, kB | 6.4 to 6.4 | 6.4 to 6.4 |
| the catalog's database, MB | 4.2 to 4.2 | 3.4 to 3.9 |
| an etcd member's whole disk, MB | | 195.5 to 196.0 |

The workers' process also holds the soak's own samples. SQLite passed. etcd failed twice.

**etcd kept an hour of history.** In the first run a member's disk went from 134 to 146 MB and its memory from 95 to
125 MB. Every change keeps a whole record, and nothing reads old ones. Members now keep a minute, take a snapshot every
1,000 writes and keep two log files. That log is bounded, but a thousand saves are some 3,000 writes and reach no bound,
so the soak now fills the log first.

**Dead reigns kept their buffers**, which is the figure in bold. A reign is full of reference cycles, so only Python's
rare full collection freed it. Deposing a coordinator 20 times showed up to 970 MB mapped, nearly all untouched. The
jump in resident memory was probably the kernel turning each buffer's one touched page into a huge one; that was not
observed directly. A coordinator now collects when it stops leading. The table is from before this fix.
