# Agents that freed memory were taken for lost

**How it showed.** At the real size, an agent needs 14 to 20 s to free a dead job's spare arenas. The leader took that silence for a lost host, and gave a held snapshot up (`freeing_arenas_loses_held_snapshot`). The review of 9c4015d found it.

**Cause.** The kernel frees the pages inside the call that lets go of an arena last. The conversation with a worker, the parts, the mirrors and the warm cache all did that on the event loop.

**Fix.** Every arena of an agent is an `AgentArena`, which hands its mapping and descriptor to a thread when its last reference goes, wherever that is. Since memory now comes free later, a mirror that lacks room waits for that thread, and so does the answer to a worker that has asked for the warm cache to be evicted.

**Test.** `test_the_loop_does_not_free_a_dead_worker_s_arena` and the two tests after it in `tests/unit/test_agent_memory.py`.

**Cost.** One more thread in each agent. A mirror that fits none of the spare arenas now frees all of them at once.
