# An old leader gave a stale latest step

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** The review of 9c4015d paused a leader, and let its standby lead on a copy of the etcd. After step 2 was committed there, the old leader woke and gave step 1 as the latest.

**Cause.** The leader confirmed its term only with its own catalog. The nodes knew of the later term, but it answered before its next poll of them.

**Fix.** Before a listing, an operator's verb or the pin of a restore, the leader asks the nodes which terms they know (`election/confirmation.py`). No leader commits until half of the witnesses know its term, so it answers once most of them agree. Requests share the first check that begins after they came, with the catalog too. `status` asks no node, since it must answer at once.

**Test.** `tests/simulation/cases/test_stale_leaders.py`.

**Cost.** One more round trip to the nodes, and a new message, `GetOrigin`. If half of the witnesses have only just fallen silent, an answer waits 3 to 6 s for them. With no node in reach there is no answer, which used to begin only after 5 s.

**The partition.** At first, a leader that reached at most half of the witnesses believed those that it reached. It then gave an older step if none of them had stored its successor's term, and with two such domains it also confirmed commits that the successor never saw.

Now it must rule a successor out (`quorum.excludes_a_rival`), in one of two ways. Either the witnesses that it does not reach are too few for a commit, being fewer than half or in too few domains. Or it reaches nodes in more domains than a new leader may do without, and no other leader has polled those since its own term began. No successor can have begun then. A node counts the changes of its poller in memory, so this works on full disks. A node that has restarted [counts again](restarted-nodes-cannot-carry-the-store.md) once most witnesses have been polled. A rival that began earlier has disturbed no node, so the leader must also [have displaced it](a-new-leader-does-not-displace-the-old-one.md). At first, commits and changes of the list of witnesses were checked only when they began, [which lost commits](old-leader-still-confirms-a-commit.md).

Asking for a majority alone would have been simpler, but would stop every store that loses half of its nodes at once.

The first version of this fix stopped four tests with real processes, which restore from the last domain of a store, or from three restarted nodes of six. Their store has one coordinator. A leader uses only nodes that call it, so a node whose `--store` names nobody else cannot be serving a successor, and now counts as such even while it is silent.

**What that costs.** `PollNode`, `NodeReport` and `OriginReply` each have a new field. If a store has several coordinators, and half of its witnesses or more are lost at once, in two domains or more, the store stops listing, restoring and saving in three cases. [Too few domains are left](last-domain-cannot-be-read.md), as with one of three. The nodes that are left have restarted, and most witnesses have not been up since. Or they have restarted, and could never store the leader's term. It goes on when nodes return, or after `recover --force`. The loss of any one domain of a healthy store stops nothing.

**What is left.** A store's only coordinator is cut off with a few nodes, and an operator restarts the others with the `--store` of a new coordinator on a copy of the catalog. The old one then still gives its older step. It sees exactly what it sees if those nodes have died, and there it must serve: a step that was committed while one of three domains was down must be restored after the loss of a second. The same holds if both coordinators go by one address. The same file has the expected failure.

`recover --force` lets a leader begin on any nodes, so the old coordinators must be stopped before it, as the runbook says.

**A check that was replaced.** `test_an_import_reads_again_what_nodes_have_lost_in_mid_segment[3]` wanted more than 36 puts. With three nodes lost, the right number is just 36: three segments of six fragments are given up, and six of three are stored.
It had passed since one more segment happened to be given up, and the new message changed the simulator's draws. It now requires those 36 puts, and also the nine segments.
