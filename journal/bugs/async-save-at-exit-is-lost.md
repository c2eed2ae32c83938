# An `async_save` that Python waited for at exit was lost

**How it showed.** A tester of the clients ended a program right after `async_save`, with `overwrite=False` and a store that had a host name. The save failed, and the job exited with 0.

**Cause.** `Admin` looked the name up in asyncio's own thread pool, which takes no work once the main thread has ended.

**Fix.** `Admin`'s loops use the pool that the servers use, which lasts as long as the process.

**Test.** `test_an_async_save_that_python_waits_for_at_exit_reaches_a_store_that_has_a_host_name` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** A process that has looked a name up keeps an idle thread.
