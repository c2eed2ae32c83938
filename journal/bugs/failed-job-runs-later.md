# Work that was refused a thread ran later

This covers `failed_job_runs_later`, `late_decode_gives_wrong_bytes`, `agent_freezes_in_thread_start`, `nodes_exit_at_the_thread_limit`,
`leader_never_polls_again` and `forked_child_hangs_on_a_large_reply`. The review of 9c4015d found them all.

**How it showed.** At a limit on threads, an agent crashed on an unmapped arena and lost a held snapshot, or a late `decode` overwrote a checked partition and a restore returned wrong bytes.
Nodes exited, a leader stopped polling its nodes, and an agent froze for good. In a forked child, `Admin` hung on a large reply.

**Cause.** `ThreadPoolExecutor` queues a job before it starts a thread, and raises if that fails. The caller freed its buffers, and the job ran later all the same.
No caller expected that `RuntimeError`, which also came from asyncio's look-up of a name. `Thread.start` waits for ever for a thread that dies at its first allocation.
A forked child inherited the pool's count of idle threads, but no thread.

**Fix.** `runtime/threads.py` has a pool of our own. A job that gets no new thread waits for one that exists. If there is none, the job is not queued, and `UnavailableError` is raised.
Every server starts one thread for its own work and one for asyncio's as it begins, so it does not meet that case. The wait for a new thread is bounded, and a forked child begins with an empty pool.

**Tests.** `tests/unit/test_threads.py` and `tests/integration/admin/test_forked_child.py`.

**Cost.** Each server has two threads from the start. At its limit it does its work on fewer threads, and so more slowly. A call that hangs on a disk may then hold up others.
