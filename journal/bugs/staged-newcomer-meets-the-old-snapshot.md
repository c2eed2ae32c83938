# A newcomer that held nothing still met the fenced job's snapshot

**Who found it.** The developer, as the rest of [an independent tester's finds](replaced-snapshot-commits-behind-the-fence.md). 2221d449 did not have it.

**How it showed.** A new job had nothing held or committed yet, as with `mirror=False`. A plain restore, even its own, then got the fenced job's held snapshot. If that job's hosts were lost and the leader had changed, `keep` was refused. Both lasted for `commit_every`.

**Cause.** Only a held snapshot or a commit replaces a held snapshot. Ending it sooner would lose it with the newcomer's host.

**Fix.** [The newcomer commits its first snapshot at once,](../fences-end-no-snapshot.md#a-takeover-may-owe-a-commit) and its own restore waits for that.

**Test.** `tests/simulation/cases/test_replaced_jobs.py`.

**Cost.** One early commit. Until it is done, another launch's restore still gets the old snapshot.
