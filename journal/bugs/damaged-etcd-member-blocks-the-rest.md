# One damaged etcd member kept the others from starting

**How it showed.** The review of 9c4015d stopped all three members, and zeroed the head of one's database. That member was first in line, panicked, was restarted, and was first in line again. Nothing served after 60 s.

**Cause.** Only the first in line may start, and nothing noticed that it could not. Now that members wait for a silent one, it would have blocked them even if nobody restarted it.

**Fix.** Before a member relies on its directory, it tries etcd on it, on private sockets and without the members' certificate, so that no vote can pass. If that etcd exits by itself, the member reports itself as damaged and leaves the line. It has the one bad disk that the rules allow for, so the others have every committed write. Once they are a majority, it rejoins with an empty directory. A trial that is killed or slow counts as passed, so that a kill cannot take the freshest log out of the line.

**Test.** `test_a_member_that_cannot_start_on_the_freshest_log_blocks_nobody_and_rejoins` and the table of decisions, in `tests/integration/etcd/test_etcd_outages.py`.

**Cost.** A start without a majority takes about a second longer. Damage that shows only more than half a second after etcd has begun to answer passes the trial, and an operator must then empty that directory.
