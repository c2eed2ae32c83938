# A thousand saves in a row

**The problem.** A store runs for months, and no test lasts long enough to show a slow leak.

`python benchmarks/soak.py [--etcd 3]` makes 1,000 saves of 8 MB from four ranks on two hosts, and checks a restore by
a new launch after every fourth. Every third save is disturbed: a node, etcd member or agent killed, any server or an
agent paused, a skip, a rank lost, a deadline missed, the leader deposed. A restart would hide a leak, so the processes
whose memory is measured are only ever paused. It fails if the median of the last quarter exceeds that of the second by
5% and a little noise. It takes 6 to 9 minutes.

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

## Repeated on 397772b: SQLite passes, and etcd still fails

On virtual machines with 4 cores. 936 saves committed on SQLite in 379 s, and 939 on etcd in 491 s. Quarters 2 and 4:

| | SQLite | etcd |
|---|---|---|
| agent: MB, descriptors | 77.1 to 77.5, 24 to 24 | 73.8 to 74.2, 24 to 24 |
| node | 85.1 to 86.1, 23 to 23 | 87.0 to 88.1, 25 to 25 |
| coordinator | 59.8 to 60.0, 34 to 34 | 59.4 to 59.8, 31 to 32 |
| etcd member | | **188.8 to 201.8**, 29 to 29 |
| each node's disk, MB | 6.4 to 6.4 | 6.4 to 6.4 |
| the catalog's database, MB | 4.2 to 4.2 | **5.1 to 6.2** |

The coordinator's fix holds. Both figures in bold are etcd's own, and both failed again in a run made to find out why. The
database is flattening (1.2, 5.1, 5.9, 6.2): a minute of history is a long time in so short a run. The memory is not explained.
The target of Go's collector rose steadily from 111 to 144 MB, so it is live data and not only the collector's swing.

| Tried, but not adopted here | Runs | Database, MB | Member's memory, MB |
|---|---|---|---|
| `GOGC=25` | 3 | still fails | 123 to 132, 124 to 134, 127 to 133: two fail |
| that, and 10 s of history | 2 | 1.7 to 1.7, 1.3 to 1.5 | 127 to 125, 123 to 129: both within the limit |

**Filling the log does not hide the first bug.** With an hour of history put back, the database went from 6.4 to 17.7 MB and the soak
failed. It does loosen the check of a member's memory, since 5% of more is more: with all of the old settings, 290 to 304 MB passed.

**The soak's ranks now restore at once.** One by one, each waited 1.5 s for hosts to share with, and a run would have taken half an
hour. In the runs above their arrays were made in threads. That left the workers' memory anywhere from 85 to 122 MB, and failed
that line in three of the ten runs, one of them in the table's last row. They are now made in the main thread, which gave 57 to 59 MB
over 96 saves. No full run has been made since.

## Repeated on f1d4a38: SQLite passes, and etcd fails in two ways

With `GOGC=25` and 10 s of history adopted, on one 32-core machine beside the test suite. SQLite: 936 committed in 478 s, and everything level.

On etcd the database is now flat (1.3 MB), and our own processes that lived are level. But:

- **A member's memory still grows:** 124.7, 128.2, 132.7 MB in quarters 2 to 4. The two runs that passed with these settings were not enough to go by.
- **A coordinator died early in the run, and the cause is not known.** The soak removes its logs when it ends. The other coordinator carried on, but the ten
  saves that then froze the leader had no standby, and failed. This is the second unexplained exit; the history checker saw the first, with nothing in
  the log. One lead: the command line library exits silently on a broken pipe, so an `EPIPE` that escaped would look just like that.
- The soak did not flag that death, since a dead process is level. It should fail on one, and keep its logs.

Since its ranks restore at once, it also no longer covers a lone rank that gives up waiting to share.

## The member's memory, explained

A heap profile of the member showed the Raft log: new entries came, and the old ones never went. Its log said why: `skip compaction since there is an
inflight snapshot`. etcd trims its log only when it takes a snapshot, and not for 30 s after it has sent one to a member. Every restart of ours is a rejoin, so with
a kill every 40 s and a snapshot every 1,000 writes, a run had three chances and often missed all. It was a real leak for as long as members keep restarting. I had
blamed Go's collector, and then a connection for each call. Members now take a snapshot every 100 writes.

| Six runs of each | Member's memory, quarter 4 over 2 | Workers' memory, MB more | Failed |
|---|---|---|---|
| A snapshot every 1,000 | +2.0 to +5.0% | not kept | none, narrowly |
| Every 100 | -0.1 to +2.1% | up to 4.2 | two, on the workers' memory |
| That, and a closed Checkpointer freed at once (4-core machines) | -1.3 to +1.4% | 1.6 to 2.6 | none |

A closed `Checkpointer` was in a cycle with its link, so each of the soak's launches left 7 kB until Python's next full collection. On SQLite the last code passes too.

**The coordinator's exit did not come back**, in those 18 runs or in 840 saves of mostly etcd kills and deposed leaders, so its cause is still unknown. Two ways to
die are closed: any answer from the catalog other than "unavailable" used to end a standby, and an interrupt or a broken pipe ended a server without a word. The soak now
fails on a dead server, names its exit status and keeps the logs.

## Repeated on e89780a: all four runs fail, on a node's memory

Once each, on virtual machines with 4 cores, after idle buffers began to be given back.

| Run | Committed | The node's memory in each quarter, MB |
|---|---|---|
| SQLite, 378 s | 936 | 64.9, 88.8, 91.0, **100.6** |
| `--warm`, 375 s | 936 | 59.5, 62.4, 64.6, **72.2** |
| `--warm`, 390 s | 936 | 78.9, 79.0, 106.4, **107.6** |
| `--etcd 3`, 486 s | 939 | 70.4, 72.7, 75.0, **88.8** |

Everything else was within its limit, no server died, and only the saves that lacked a rank failed. So giving buffers back is no cure, and the growth is not peculiar to warm
restores. The cold soak passed on 633c0a9, before that change. The cause is not known. The node seems to grow in jumps of 7 to 27 MB, and otherwise by 1 or 2 MB a quarter. On SQLite the
agent and the coordinator also gain about 1 MB a quarter, which is within the limit but not level.

## Repeated on 1b1ef72: four runs pass, and one fails narrowly

Servers now collect garbage every 10 s. Once each, on virtual machines with 4 cores. No server died, and only the saves that lacked a rank failed.

| Run | Committed | The node's memory in each quarter, MB | Agent, quarters 2 and 4 | Workers |
|---|---|---|---|---|
| SQLite, 379 s | 936 | 65.5, 65.5, 67.6, 66.5 | 76.4, 76.4 | 59.7, 60.2 |
| SQLite, 400 s | 936 | 66.3, 62.2, 62.3, 65.4 | 77.4, 77.4 | 59.8, 60.3 |
| `--warm`, 398 s | 936 | 60.6, 59.3, 62.4, 60.3 | 75.4, 75.4 | 59.8, 61.3 |
| `--warm`, 384 s | 936 | 77.1, 59.4, 60.5, **63.7** (the limit was 63.4) | 74.3, 74.4 | 59.7, 61.2 |
| `--etcd 3`, 470 s | 939 | 65.4, 65.4, 65.5, 66.5 | 75.3, 75.4 | 59.8, 62.3 |

The etcd member went from 115.4 to 115.7 MB. The node's mappings, sampled every 15 s, show that **the jumps now come back down**. What moves is the pooled
buffers: 4 to 19 MB at rest and up to 36 MB in a burst, with no trend. Each costs a whole huge page of 2 MiB, however small its fragment. The rest of the node's
anonymous memory gained 1.5 MB in each SQLite run and 3.5 MB on etcd. 1 MB of that is a single step late in every run, where a mapping of 940 kB gives way to one of 1,880 kB.

To test this, four more runs had huge pages turned off in the kernel. They do not replace the failure above.

| Run | The node's memory in each quarter, MB |
|---|---|
| SQLite | 56.7, 56.7, 57.8, 57.7 |
| `--warm` | 70.5, 55.9, 57.0, 56.9 |
| `--warm` | 55.5, 56.0, 71.3, 57.1 |
| `--warm` | 55.5, 57.1, 57.1, 58.1 |

All passed, and at rest the node stays within 54 to 58 MB. But bursts of 15 MB remain, and can last long enough to be a quarter's median: the 71.3 would have
failed in the last quarter. They are probably repair's buffers, which are kept for 15 s after each use; that was not confirmed.

## Repeated on 5d63b2c: all four runs pass

A buffer's first 2 MiB no longer use huge pages, and repair gives its buffers back after a second. Once each, on virtual machines with 4 cores.

| Run | Committed | The node's memory in each quarter, MB | Agent, quarters 2 and 4 | Workers |
|---|---|---|---|---|
| SQLite, 372 s | 936 | 56.6, 56.6, 57.7, 57.7 | 76.0, 76.2 | 59.8, 61.3 |
| `--warm`, 375 s | 936 | 55.6, 55.6, 56.7, 56.7 | 74.9, 74.9 | 59.6, 61.2 |
| `--warm`, 376 s | 936 | 55.6, 55.6, 56.7, 57.7 | 73.8, 73.9 | 59.7, 61.2 |
| `--etcd 3`, 466 s | 939 | 56.6, 56.7, 56.7, 57.7 | 73.9, 74.0 | 59.8, 60.4 |

No quarter shows a burst now. The node still gains 1 or 2 MB in a run. The etcd member went from 115.7 to 115.1 MB, and its database from 1.3 to 1.6.

## Repeated on 76d9ec6: all three runs pass

Every copy is now made on a thread of its own. Once each, on virtual machines with 4 cores. Only the saves that lacked a rank failed.

| Run | Committed | The node's memory in each quarter, MB | Agent, quarters 2 and 4 | Workers |
|---|---|---|---|---|
| SQLite, 408 s | 936 | 56.7, 56.8, 57.8, 57.8 | 77.1, 77.5 | 61.0, 62.5 |
| `--warm`, 408 s | 936 | 55.6, 55.6, 57.2, 57.7 | 74.9, 75.0 | 61.1, 62.6 |
| `--etcd 3`, 485 s | 939 | 56.6, 56.7, 56.7, 57.7 | 73.9, 76.1 | 61.1, 63.8 |

The etcd member went from 113.5 to 114.2 MB. On etcd the workers gained about 1.2 MB in every quarter, which is within the limit but not level.

## Repeated on 76b8df6: two runs pass, and the cold one on SQLite fails

On bf80f0b the warm soak failed because a node kept 5 pooled connections after a rebuild (descriptors 17, 18, 23, 23, against a limit of 22.9); b739984 fixed that.
On 76b8df6, once each, `--warm` passed (936 committed, the node's descriptors at 14 throughout) and so did `--etcd 3` (939), but **the cold soak on SQLite failed** (936): the node's memory was
57.2, 58.2, 60.4 and **85.8** MB, where 62.1 is allowed.

That node had failed three rebuilds of saves that had just been retired, two of them by the middle of the last quarter. In twelve partial runs, such a failure kept about 13 MB of repair's buffers until the
next collection, and never for longer than 10 s. Two of those are the growth, but why they stayed is not known. One way: the pause between collections is 200 times the last one's wall time, with no bound.

Both are closed. A buffer that is trimmed now gives its pages back at once, whoever still refers to it, and the pause is two minutes at most.

## Repeated on 14f97dd: all three runs pass

Once each, on virtual machines with 4 cores, the cold soak on SQLite (936 committed in 380 s), `--warm` (936, 386 s) and `--etcd 3` (939, 462 s) passed with no traceback, and in the cold one, which had failed,
the node's memory was 57.3, 57.4, 58.4 and 58.4 MB.

## Repeated on 9fd4eda: two runs pass, and the one on etcd fails

Once each, on virtual machines with 4 cores. The cold soak on SQLite (936 committed in 383 s; the node's memory 57.1, 57.6, 57.6, 58.6 MB) and `--warm` (936, 378 s) passed.

**`--etcd 3` failed at about save 900: a killed member could not start again.** Its peer port, 19226, stayed in use for the 10 s that it waits, though nothing listened there. No answer was wrong.
Those machines' ephemeral ports begin at 16384, and `local/ports.py` then chooses from 10000 to 19999, so an outgoing connection can take a dead server's port. That is not new.
Who held this port was not seen. But with 9,000 connections made while a member was dead, the first restart failed in the same way on ports above 19200, and none of 12 on ports above 12000.
A test in `test_races.py`, run there on a copy with other limits, also failed when a restarted node found port 18535 in use.

A copy that chooses ports from 10000 to 16383 there passed the soak on etcd, once: 939 committed in 482 s, and the member's memory went from 109.2 to 109.5 MB. That tries out a fix, and does not replace the failure above.

## Repeated on 948849a: all three runs pass

Servers' ports now stay below the ephemeral ones. Once each, on virtual machines with 4 cores whose ephemeral ports again began at 16384, and with no traceback. Only the saves that lacked a rank or missed their deadline failed.

| Run | Committed | The node's memory in each quarter, MB | Agent, quarters 2 and 4 | Workers |
|---|---|---|---|---|
| SQLite, 424 s | 936 | 57.0, 57.1, 57.1, 58.2 | 76.7, 76.8 | 61.2, 62.6 |
| `--warm`, 428 s | 936 | 55.6, 57.0, 57.0, 58.1 | 75.5, 75.6 | 61.2, 61.6 |
| `--etcd 3`, 530 s | 939 | 57.0, 57.1, 57.2, 58.2 | 74.5, 76.6 | 61.0, 62.4 |

The etcd member went from 113.5 to 112.7 MB.

## Repeated on 9b58de5: all three runs pass

A job that has not restored now keeps the steps that it finds. The soak's writers never restore, so they pass `overwrite=True`, which leaves the workload as it was. The save that must be skipped is now checked to be.
Once each, on 32 shared cores at load averages of up to 184. Only the saves that lacked a rank or missed their deadline failed.

| Run | Committed | The node's memory in each quarter, MB | Agent, quarters 2 and 4 | Workers |
|---|---|---|---|---|
| SQLite, 599 s | 936 | 57.8, 57.8, 58.8, 58.8 | 78.3, 78.4 | 63.6, 65.8 |
| `--warm`, 593 s | 936 | 56.6, 56.7, 57.7, 57.7 | 70.9, **75.2** (the limit was 75.4) | 64.1, 65.9 |
| `--etcd 3`, 727 s | 939 | 57.7, 57.8, 58.9, 58.8 | 75.6, 77.8 | 63.7, 65.8 |

The warm agent grew in one step, between quarters 2 and 3, and the cause was not looked for. A run of 120 saves fails, because the run's record is still growing then.

## Repeated on d670179: two runs pass, and the one on etcd fails

Once each, as part of `make faults`, at a load of about 70 on 32 cores. The cold soak on SQLite and `--warm` were level. **`--etcd 3` failed on two of etcd's own figures,** and no answer was wrong.

| Quarter | 1 | 2 | 3 | 4 | Limit |
|---|--:|--:|--:|--:|--:|
| etcd's database, MB | 1.3 | 1.6 | 2.3 | **2.3** | 2.2 |
| The member's memory, MB | 107.4 | 125.4 | 129.6 | **134.1** | 132.7 |
| The catalog's records, kB | 7.9 | 9.9 | 10.1 | 10.2 | 10.9 |

The records are level, and etcd's log shows compactions throughout the run. The database's file never shrinks, so one late compaction could explain its single step, but we have not shown that.
The memory rises in every quarter, and that is not explained. The run was not repeated. [It was explained later](bugs/etcd-soak-does-not-level-off.md), and the check was replaced.
