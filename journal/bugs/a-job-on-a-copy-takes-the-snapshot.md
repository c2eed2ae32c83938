# A job on a copy of the bucket takes the held snapshot

An independent tester found it on real processes.

**How it shows.** A job's key expires, and it dies. An ordinary job on a copy of the bucket, at another endpoint, invites its agents and commits the snapshot there. The real restart gets the last commit.

**Cause.** An agent that cannot read its run believed all that an inviting leader said.

**Fix.** Such a leader may only fetch. The agent keeps its parts until a leader that the storage names has ended them.

**Cost.** See [the rules](../only-on-proof.md#what-it-costs).

**Test.** `tests/simulation/cases/test_only_on_proof.py`.
