# A restore's last round went back behind a held snapshot

**What was seen.** The history checker, in its run with whole domains failing, had a job restore its own `"held"` step. The leader and one of the job's two hosts were killed during the read. The surviving rank got the last commit, with a warning, and the held snapshot was committed half a second later. That breaks promise 2.

**The cause.** A restart had the new leader look at the launch before the surviving host had called, so the snapshot seemed lost. A restore that has lost several snapshots takes a commit, which no job can take back. A running job is made to commit for it. This job was failing, and a restore of a commit does not wait for its own launch, so it took the old commit at once.
That the restore was in its last round is inferred, from the two later snapshots that were held while it read. A scripted case with one round gives the same history.

**The fix.** The last round takes a commit only once the lost snapshot or later work of its launch is committed. Until then it takes the census as any restore of `"held"` does.
