# An old leader gave a stale latest step

**How it showed.** The review of 9c4015d paused a leader, and let its standby lead on a copy of the etcd. After step 2 was committed there, the old leader woke and gave step 1 as the latest.

**Cause.** The leader confirmed its term only with its own catalog. The nodes knew of the later term, but it answered before its next poll of them.

**Fix.** Before a listing, an operator's verb or the pin of a restore, the leader asks the nodes which terms they know (`election/confirmation.py`). No leader commits until half of the witnesses know its term, so it answers once most of them agree. If fewer answer, it needs at least one, and none that knows of another term. Requests share the first check that begins after they came, with the catalog too. `status` asks no node, since it must answer at once.

**Test.** `tests/simulation/cases/test_stale_leaders.py`.

**Cost.** One more round trip to the nodes, and a new message, `GetOrigin`. If half of the witnesses have only just fallen silent, an answer waits 3 to 6 s for them. With no node in reach there is no answer, which used to begin only after 5 s.

**What is left.** An old leader that reaches at most half of the witnesses, none of which has heard of its successor, sees just what the only leader of a store sees after the other nodes have died. There `ls` and restores must work. So no rule can serve the one and refuse the other. The same file has this as an expected failure.

**A check that was replaced.** `test_an_import_reads_again_what_nodes_have_lost_in_mid_segment[3]` wanted more than 36 puts. With three nodes lost, the right number is just 36: three segments of six fragments are given up, and six of three are stored.
It had passed since one more segment happened to be given up, and the new message changed the simulator's draws. It now requires those 36 puts, and also the nine segments.
