# A worker whose clock differed from its agent's could never save

**How it showed.** A trainer in a time namespace that was an hour behind its service agent's failed every save at once, for having passed its deadline. One that was ahead had no deadline (`worker_clock_fails_every_save`). The tester who records what clients see found it.

**Cause.** A worker sends its deadline on its own monotonic clock, and the agent took that for its own.

**Fix.** A worker says with each connection how far its time namespace shifts its clock, and the agent converts the deadline and the times of the copy. A relative deadline would not do, since a message can wait in the socket.

**Test.** `test_a_worker_whose_clock_is_an_hour_behind_its_agent_s_can_save` in `tests/integration/save/test_agent_process.py`. It is skipped where no time namespace can be made.

**Cost.** `Hello` has a new field.
