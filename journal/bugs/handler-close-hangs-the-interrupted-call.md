# A handler's `close` left the interrupted call hanging

A tester of the fixes to programs found this, as `handler_close_hangs_the_interrupted_call`.

**How it showed.** A handler closed the Checkpointer inside `restore` or `describe` and returned. That call waited for all of `timeout`, and blamed the store.

**Cause.** `close` ended the thread that brings answers, and woke nobody who waited for one.

**Fix.** `close` wakes the call, which raises `InvalidInputError`.

**Test.** `tests/integration/save/test_beside_a_reader.py::test_a_handler_s_close_ends_the_call_that_it_has_interrupted`.

**Cost.** None.
