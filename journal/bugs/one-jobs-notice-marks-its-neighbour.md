# One job's notice counted for its neighbour too

Found by an independent tester.

**How it showed.** Two jobs shared a host and a store, and so an agent. One, under `shardline run`, got SIGTERM. From then on each snapshot of the other was committed, so its retention retired an earlier checkpoint within two snapshots.

**Cause.** `shardline run` tells the agent with a signal, which names no job. The agent marked all its workers.

**Fix.** `shardline run` first notes the notice in its roll, and each worker says which supervisor has started it. The agent marks only those whose supervisor has that note (`runtime/supervisor.py`).

**Cost.** One field of a message.

**Test.** `test_run_gives_its_notice_to_its_own_job_alone` in `tests/integration/save/test_notice.py`.
