# Readers ride along in a job's records

**The problem.** In a bucket with 50 ms of latency a record takes 0.21 s, and a restart needs about six in a row. Readers that poll already shared one record, but they always had one ready. So each of the restart's records waited for one of theirs, and a look at the records for another. In the simulator a restart took 1.9 s alone and 3.1 s beside 32 readers, and the test of that had passed only by its timing.

**The rules** are in `coordinator/run/records.py`.

1. Any record for a job also takes the changes of all readers that wait. They come after the job's, whose rules may go by what is published.
2. Readers make a record of their own only once none has been made for a job for as long as a record takes. They cannot starve, since each of those takes them along.
3. A look is served by any turn that asks the storage after it, and a write does so too.
4. The readers' rules share one copy of the run, which is made anew only if one of them raises. With a copy for each, a record cost the square of their number.

Over six seeds the restart now takes 1.7 to 2.0 s alone and 1.9 to 2.2 s beside 32 readers, who made as many restores as before. The worst ratio is 1.27.

A job still waits for a reader's record that has begun when it first comes, since a write cannot be called back.

## Beside 256 readers

In the simulator, where code takes no time, 256 readers now cost the restart nothing (1.9 s, one seed). On real processes the leader's loops did: each reader's ran ten times a second, and went through all the work of saves. A reader with nothing to wait for now ticks every 0.4 s, and skips that work. With all processes on four cores of a busy machine, and one run for each figure:

| A restart beside | Seconds |
|---|---|
| 1 reader | 1.1; 0.9 |
| 256, with the four rules alone | 7.6 |
| 256, with the resting readers too | 2.5; 2.9 |

That is about three times, and the limit is 1.5. The readers' 256 threads, their two agents and the bucket shared those cores, so the leader's own part is not known.

The slower tick moved a takeover in `test_leases.py` ahead of the record of a lease, and showed a fault. A new leader inherited unrecorded leases without their readers' ids, so no reader could release one, and its step stayed for twelve minutes. It now inherits them by reader.
