# A brief refusal on one host splits a read-only launch

**Open.** An independent tester found it on real processes, with a proxy before MinIO.

**How it shows.** Two ranks on two hosts join an idle run to read. Rank 1's PUTs get 507 for 3 s from its first. Its constructor returns, while rank 0 waits for its `timeout` and raises "missing rank 1".
It struck 3 of 3 times, and 1 of 3 with a single refusal. With 503 both ranks join.

**Cause,** by reading. Each host decides alone to join again as launches of one rank: `Follower._find` raises, and the constructor turns to `LoneClient`. The other hosts never hear of that.

**Test,** expected to fail. `test_a_refused_write_on_one_host_does_not_split_a_read_only_launch` in `tests/integration/hosted/test_unequal_rights.py`. A folder's owner makes the refusal there, so that no timing matters.
