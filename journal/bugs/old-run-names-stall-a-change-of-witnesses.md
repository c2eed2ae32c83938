# With very many run names, a change of the witnesses stalled the leader of 512 nodes

**How it showed.** The developer of the checks brought the stand-in nodes of `old_run_names_choke_the_leader` up to date, so that they answer `GetOrigin` and list only changes. Without that, the script fails even with one name.
With one name, a restore then took 2 s. With 10,000, the idle leader used a whole core, restores took 1 to 27 s, and live nodes were marked down, in each of three runs. No restore raised. The machine was busy.

**Cause.** Before it changed the witnesses, `quorum.next_quorums` asked of every record and every node whether the node holds it. That is five million questions on the event loop, and it took 74% of 300 samples of the leader's stack.
The stall marked nodes down, which called for the next change. [The earlier fix](old-run-names-choke-the-leader.md) had left this scan.

**Fix.** It asks one node of each domain until enough domains have the record, which is 50 times fewer questions in that store. The updated script then passed in its one run: restores took 1.2 to 3.8 s, and no node was marked down.
The leader still used about 0.7 of a core beside 509 stand-in nodes.

**Test.** `test_a_change_of_witnesses_does_not_ask_every_node_about_every_run` in `tests/unit/test_quorum_rules.py`.

**Cost.** None.
