# `recover --move-catalog` fails, and advises itself

An independent tester of the operator's tools found it, in two runs of two. It is **open**. The store stays down, and nothing is lost.

**How to repeat it.** Commit a step on two nodes and a coordinator with SQLite, and stop all three. Move the coordinator's folder to a new coordinator at another address, and start that and the nodes, whose `--store` lists both addresses. The new coordinator refuses itself. `recover --move-catalog` exits with 3, and says to run `shardline recover --move-catalog`. If the new coordinator has an empty folder, the move works.

**Cause.** In `coordinator/election/identity.py`, `_has_an_unshared_catalog` keeps this coordinator from leading, since the nodes name another catalog. The verb reaches `move_to_copy`, which acts only if `_may_be_a_copy`, and that is never so for SQLite.

**Likely fix.** `move_to_copy` also lifts this refusal, once no other coordinator serves. At the least, the error should advise an empty folder.

**Test.** An expected failure in `tests/integration/security/test_strangers.py`.
