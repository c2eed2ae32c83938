# With very many run names, a change of the witnesses stalls the leader of 512 nodes

**This bug is open, and has no expected failure yet.** It costs only time. No fix was tried.

**How it shows.** The developer of the checks brought the stand-in nodes of `old_run_names_choke_the_leader` up to date, so that they answer `GetOrigin` and list only changes. Without that, the script fails even with one name.
With one name, a restore then took 2 s. With 10,000, the idle leader used a whole core, restores took 1 to 27 s, and live nodes were marked down, in each of three runs. No restore raised. The machine was busy.

**Cause.** While the witnesses should change, `quorum.next_quorums` asks of every record and every node whether the node holds it. That is five million questions on the event loop, and it took 74% of 300 samples of the leader's stack.
By reading, the stall marks nodes down, which calls for the next change. [The earlier fix](bug-old-run-names-choke-the-leader.md) left this scan.

**What to try.** Stop counting a record's holders once enough domains have it, or look only at the records that some node may lack.
