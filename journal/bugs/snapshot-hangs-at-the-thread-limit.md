# A snapshot never got an outcome in a process that could start no thread

**How it showed.** In the review of 9c4015d (`snapshot_hangs_at_the_thread_limit`), a snapshot had no outcome long after its deadline, and the next `commit` had none either.

**Cause.** The news of a whole snapshot has the other arenas prepared on threads of their own. The refusal of a thread, or of a descriptor, ended the connection to the agent before the outcome was recorded, and did so again at each new connection.

**Fix.** Such a slot is left empty, as for lack of memory, and its first copy prepares it.

**Test.** `tests/unit/test_reserving.py`.

**Cost.** In such a process, the first copy into each arena is slower.
