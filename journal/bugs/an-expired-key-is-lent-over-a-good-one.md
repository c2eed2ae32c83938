# A hung job lent its expired key over a good one

An independent tester found it, on real agents and MinIO. It came with [the loans of keys](an-expired-key-costs-the-held-snapshot.md).

**How it showed.** A job with an expired key hung on. A later job on that host held a snapshot and died. Its agent took the hung job's key, and the rescue stopped.

**Cause.** Any refusal marked the agent's own key as bad for good, even that of listing uploads, which a sound key need not allow. A lent key was then never dropped.

**Fix.** That listing does not count. A lent key is used until it is refused, and then the own one has its turn again.

**Tests.** `tests/unit/test_borrowing.py`. The tester's case passes on real processes.
