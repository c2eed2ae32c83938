# A handler's `close` left the interrupted save without an outcome

A tester of the core found this in a record of calls with signals at random moments. Commit 9c4015d has it too.

**How it showed.** A signal handler closed the Checkpointer during `save` or `snapshot`, and returned. The call returned too, and its `wait` then hung for ever.

**Cause.** The call made sure that the Checkpointer was open before it adapted the state, and began the save after that. `close` had settled only the saves that existed by then.

**Fix.** The call looks again under the lock with which it begins the save, and raises as any call on a closed Checkpointer does.

**Test.** `test_a_handler_s_close_refuses_the_save_that_it_has_interrupted` in `tests/integration/save/test_beside_a_reader.py`.

**Cost.** None.
