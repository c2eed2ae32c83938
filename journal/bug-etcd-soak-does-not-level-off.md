# The soak on etcd does not level off (open)

**How it showed.** `make faults` failed its check `soak-etcd` on 9c4015d. In the four quarters of 1,000 saves, a member's memory was 109.2, 129.2, 130.9 and 139.2 MB. The last may exceed the second by only 5% and 1 MB.
The review of 9c4015d found it. Every restore in that run was right.

**Likely cause.** etcd keeps its last 5,000 or so writes in memory. `fill_log` in `benchmarks/soak.py` first fills that log with values of 6,400 bytes, so that any later growth is news.
But the run's record had grown to 8,300 bytes, and a commit's first write carries it twice. A thousand saves make about 5,200 writes, so larger entries replace the filler until the very end.

One experiment wrote values of the real sizes to a member that had been filled in the same way. Its memory rose from 97 MB to 142 MB in 5,000 writes, and was 140 MB after 20,000.
So the fault is probably in the check. But no soak has been long enough to show that the memory levels off under the real workload.

**What is left to do.** Nothing has been changed. Run `benchmarks/soak.py --etcd 3 --saves 3000`. If that levels off, fill the log with entries as large as the real ones, and keep the limits.
The database's file never shrinks, so one burst can fail its row too. That row should count the bytes in use.

**Test.** Only the soak itself shows it. That takes a quarter of an hour and has also passed, so there is no expected failure.

**Cost.** A member needs memory for about 5,000 times the size of a write. By arithmetic, that is 1.5 GB for a run with 1,000 kept steps.
