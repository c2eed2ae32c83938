# One command for the headline

## The problem

The published day was put together by hand from five commits, and flattered us. It left out the comparison of replicas. The leader's 9.2 s for a restart was a constant from 2346c71. The second target's agents were taken to fill a link of 160 Gbit/s, and the tenant had no figure at all.

## The choice

`python -m benchmarks.lost_time all` runs the benchmarks that we had, and the report pools their lines. An input without a line falls back to its assumed value, and is labelled so.

| Option | Verdict |
|---|---|
| The tenant at its real times | A commit takes 374 s, so a restart would take over 15 minutes. It runs six times faster. |
| Multiplying only the tenant's transfer by six, and not its fixed costs | We cannot tell them apart, so all is multiplied. That overstates the day by up to about 100 s. |
| The leader's time from `benchmarks.scale`, with its 660,000 names | One restore there lasts three minutes, and its CPU includes the idling. `headroom` has the real count of ranks, but 300 names, and new agents that each need a handshake. The two errors point in opposite ways. |
| An agent's rate as it is measured | It then has 32 cores, and serves nobody. The target gives it eight, so the rate is eight over the CPU that it takes to fetch and to serve a GB, if that is less. |
| Everything side by side | Only the jobs that wait for capped links are. We hoped for six minutes, and it takes eight. |

The second target's 14 GB of replicas are what a restore delivers to a rank beyond its share. A device's bandwidth is assumed, and only the host's part of that call is measured. [The scaled jobs](lost-time.md#an-unscaled-clock-and-a-second-target) distort what they did before. DCP's stall is that of a state in the host's memory, so its day on accelerators would be shorter. The tenant's model assumes the budget of writes, and which snapshots a commit makes it skip.

## The runs

| Source, and seed | First | In turns | Second | Tenant | The leader at 2,048, and 16,384 (s) | The tenant's steps redone |
|---|--:|--:|--:|--:|---|--:|
| 7ec750e9, 1 | 126 | 100 | 823 | 1,368 | 9.0, 31.4 | 0 |
| 30659131, 2 | 108 | 81 | 783 | 1,645 | 3.0, 24.9 | 1 |
| fdd7fc6b, 3 | 112 | 86 | | 1,430 | 3.2, **broke down** | 0 |
| That with one more small fix, 4 | 115 | 89 | 921 | 1,366 | 2.8, 38.6 | 0 |

`report --older 56b75a4a` prints the first again. Its leader's time was partly the benchmark's: the hosts had made-up addresses, and failed to reach a combiner before they called the leader. Once that was mended, a run of `headroom` alone, on a VM whose host took over a quarter of the CPU, **broke down** at 16,384 ranks with no answer from the leader for 3 s. So that part now runs last. It broke down again in the third run, whose error we did not keep. Its hosts did not try again as agents do, and now they do. In the fourth run it ended, but **the leader lost its term** on the way, as a probe's "not leading yet" showed, and the plan took 26 s. We have not traced that. The page pools the last three runs.

**The second day is not 450, as we had published, but 780 to 920.** The leader costs 300 to 470 s of it, and the agents' rate 160. At 16,384 ranks the leader spends 13 s on a join that took it 1.6 on 2346c71, before each host needed a handshake, and 10 to 23 s on the restore's plan, which took 5.

One run has one notice for the tenant, so its day jumps by 240 s with each step that is redone. The notice leaves only 7% more time than the disk needs, and at six times the speed that is 0.3 s.
A loss of many hosts now takes the first job about 92 s in place of 43, since a restart waits a minute for silent holders. That costs 1 s a day.
With 1.2 shares free and steps of 2 s, five or six of seven snapshots were skipped in the last three runs, and one in the first. Other jobs share the disk in all four. The model does not count those, since its steps are four times as long as a write.

## The tenant's skipped snapshots

We suspected `lanes`, which [now leaves a reserve](buffers-beside-a-restart.md). So the two sources took turns with that job alone, both under the benchmark of fabc6a06, and with a line added that times each write of a host's own part. A third variant had the old formula put back.

    python -m benchmarks.tenant --megabytes 900 --rows memory --free 1.2 --store folder --step-seconds 2 --disk-seconds 0

| | Skipped of seven | Lanes | A part's write (s) | Peak shares |
|---|---|--:|---|--:|
| 7ec750e9 | 1; 3; 4 | 4 | 0.8 to 1.8; 0.7 to 1.1; 0.8 to 5.4 | 1.05 |
| fabc6a06 | 3; 4; 3 | 2 | 0.7 to 0.8; 0.7 to 1.2; 0.9 to 1.1 | 1.03 |
| ... with the old `lanes` | 4; 3; 1 | 4 | 0.7 to 3.6; 0.9 to 1.0; 0.7 to 1.3 | 1.05 |
| 7ec750e9, beside plain writes of about 0.4 GB/s, on another VM | 2; 2; 2 | 4 | 0.7 to 2.6; 0.7 to 1.8; 0.8 to 1.4 | 1.05 |
| fabc6a06, likewise | 3; 3; 2 | 2 | 0.7 to 1.0; 0.8 to 1.3; 0.8 to 0.9 | 1.03 |

**The source does not explain one against five or six.** The old source skips up to four as well, so its one was its best case. In all it skipped 14 of 42 and the new one 18, which is too close for six runs each to tell apart or to call equal. The lanes have halved, but a write takes no longer, and the old formula made no clear difference.

The disk is the likely cause, but that is not proved. Both hosts share it, and it [slows under long writes](timing-the-main-job.md#why-later-commits-are-slow). The same write took 0.8 and 5.4 s within one run. In the second sitting it moved up to 3 GB in some seconds and 0.4 in others. Snapshots were also skipped in runs whose writes all took about a second, and we timed neither the mirrors nor the final sync. None of these runs skipped five or six, and none had the headline's other jobs beside it.
