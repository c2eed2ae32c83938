# A newcomer that holds nothing still meets the fenced job's snapshot (open)

**Who found it.** The developer, as the rest of [an independent tester's finds](replaced-snapshot-commits-behind-the-fence.md).

**How it shows.** A new job has nothing held or committed yet, as with `mirror=False`. A plain restore, even its own, then waits for the fenced job's held snapshot and gets it. If that job's hosts are lost and the leader has changed, `keep` is refused. The new job's first commit ends both, so `flush` does.

**Cause.** Only a held snapshot or a commit replaces a held snapshot.

**Why it is open.** Ending the old snapshot sooner would lose it with the newcomer's host, which is the worse bug.

**Test.** The two expected failures in `tests/simulation/cases/test_replaced_jobs.py`.
