# Timelines of saves and restores

**The problem.** A save ends when its slowest host does, and all that the store could say was which ranks it still
lacked. A timeline must work when clocks disagree, add no write or wait to a commit, and never fail one.

**Clocks.** A host sends its spans on its own monotonic clock, with the moment of sending. The leader takes that moment
to be the moment of arrival. So a host is drawn late by its message's time under way, and lengths are exact. A save's
account rides on every `Tell`, and the quickest of them sets the shift. A restore's is sent once, and has no such cure.

**Where it is kept.** A committed save's is a trailing field of the manifest, which is written anyway and outlives the
leader. The price is that it ends as the commit begins: writing the manifest and the catalog are not on it. Restores and
failed saves write nothing durable, so the leader keeps the last two of each for 32 runs, in memory. A host sends one
more small request after either, because its last `Tell` of a failed save may date from before its upload.

**Cost.** Hosts times nodes is the large number, so a host's counts for the nodes travel as one array, and NumPy merges
them. With made-up accounts from 2,048 hosts, in the leader's CPU time:

| nodes | one account | hearing all once | merging at the commit | in the manifest |
|---|---|---|---|---|
| 6 | 0.7 kB | 11 ms | 11 ms | 84 kB |
| 100 | 7.4 kB | 19 ms | 45 ms | 84 kB |

With timelines, `benchmarks/headroom.py` at 2,048 hosts took 1.3 s of the leader's CPU for a later save, so they are
about 2% of it. That is less than the benchmark's noise: the figure recorded before them is 2.3 s.

**Who is a straggler.** The first rule blamed any host that was behind the median by a quarter of a second and a fifth
of the whole. On a real save by 256 simulated hosts it blamed one that took 784 ms against 521 ms, and the picture showed
an even spread with nobody apart. So a host must also be behind by four times the gap between the median and the lower
quartile, and a repeat of that save blamed nobody. A node is blamed if its requests take three times the median node's,
or if more than a fifth of them fail or are given up. Cancelled requests count for the time that they had taken, or a
node that never answers would look quick.

**Drawing.** Checked in Chromium at 12, 256 and 300 hosts. Above 32 lanes all are drawn thin, and the slowest six once
more with their names. The README's picture is a real save in which one agent was paused for 98% of the time.

**Not shown.** Peers are not lanes, so a slow peer shows only as slow fetching on its readers. What a host reads for its
peers counts only while it is restoring itself. Imports have no timeline.
