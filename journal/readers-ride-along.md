# Readers ride along in a job's records

**The problem.** In a bucket with 50 ms of latency a record takes 0.21 s, and a restart needs about six in a row. Readers that poll already shared one record, but they always had one ready. So each of the restart's records waited for one of theirs, and a look at the records for another. In the simulator a restart took 1.9 s alone and 3.1 s beside 32 readers, and the test of that had passed only by its timing.

**The rules** are in `coordinator/run/records.py`.

1. Any record for a job also takes the changes of all readers that wait. They come after the job's, whose rules may go by what is published.
2. Readers make a record of their own only once none has been made for a job for as long as a record takes. They cannot starve, since each of those takes them along.
3. A look is served by any turn that asks the storage after it, and a write does so too.
4. The readers' rules share one copy of the run, which is made anew only if one of them raises. With a copy for each, a record cost the square of their number.

Over six seeds the restart now takes 1.7 to 2.0 s alone and 1.9 to 2.2 s beside 32 readers, who made as many restores as before. The worst ratio is 1.27.

A job still waits for a reader's record that has begun when it first comes, since a write cannot be called back.
