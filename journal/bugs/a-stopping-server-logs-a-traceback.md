# A server that stopped as a client connected logged a traceback

**How it showed.** An independent tester found `InvalidStateError` in a coordinator's log. Nothing else followed from it.

**Cause.** asyncio's `sock_accept` sets the result of a future that has just been cancelled.

**Fix.** The server waits until its listener is readable, and accepts in its own task.

**Test.** `test_a_server_that_stops_just_as_a_client_connects_logs_no_error` in `tests/unit/test_accepting.py`.

**Cost.** None.
