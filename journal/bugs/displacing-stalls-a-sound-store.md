# Open in part: displacing the last leader stalled a store that had no other

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by a tester of [that fix](a-new-leader-does-not-displace-the-old-one.md) and [its neighbour](a-change-is-confirmed-on-earlier-polls.md), which had caused all of this (`full_disks_and_dead_nodes_stop_the_next_leader`, `woken_leader_stalls_its_successor_for_good`, `keep_never_succeeds_on_slow_links`).

**How it showed, and the causes.**
- With full disks and two of six nodes dead, the next leader restored nothing, even as the only coordinator. It had inherited an unfinished change of the witnesses, and wanted to displace its predecessor in the former quorum too, which it need not hear to begin.
- A large store that had lost a domain with most of its nodes stalled after two more, though three domains cannot commit there.
- After a change of leader on full disks and the death of two nodes, the paused old leader woke and polled the others once. The new one then had to poll the dead nodes again.
- `keep` and `rewind` never succeeded if polls took over 2 s, since the poll that confirms them had to fit into that time.

**Fix.** The former quorum counts only if its silent nodes could carry a leader. (At first it did not count at all, which [let two leaders commit](unfinished-change-lets-two-leaders-commit.md).) A leader begins no change of the witnesses until the displacement is final. One that holds less than half commits nothing, so it needs only to rule out a commit on the silent domains alone. A leader that wakes from a pause waits a second before it polls, in which its catalog tells it that it is deposed. An operator's change has 6 s more for its poll.

**Test.** `tests/simulation/cases/test_displacing.py`.

**Cost.** After a pause of over 3 s, a leader's polls resume a second later.

**What is open.** If no disk has stored the leader's term, two of six nodes are dead, and two others restart, the store stalls until a dead node returns or `recover --force` is run. A woken leader whose etcd takes over a second to answer does the same. Commit 12cfd57 served there.

The leader sees exactly what it sees in this history: its predecessor runs on another copy of the etcd, the two silent nodes have restarted on that one's side, and the two others have answered it between their restarts. That is most witnesses, so the predecessor has renewed the tenures of the silent nodes, and serves and commits with them. No disk and no living process in reach has a trace of it. Serving there gave an older step, and let both leaders commit, which is worse than a stop that names its remedy. The alternative, that restarted nodes never carry a store, [stopped it far more often](restarted-nodes-cannot-carry-the-store.md). The same file has the expected failure.
