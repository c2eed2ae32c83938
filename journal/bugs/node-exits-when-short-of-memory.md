# A server exits when it can allocate no memory

**This bug is partly open.** Nothing is lost by it, and a supervisor restarts the server.

**How it shows.** The checks of the promises, on 9c4015d and after the fixes, limited the address space of some nodes to what they already used, for 6 s. Three nodes in all exited with 1. A harsher trial did that ten times to the servers of a busy store, half of the time just after their start, and saw 16 exits.

**Cause.** There are three. A `MemoryError` ended the loop that accepts connections. It can also come out of asyncio's own loop. And three processes of that trial died of SIGSEGV in code that is not ours: two where a message is encoded, and one in asyncio's `call_soon`.

The trial's logs led to another fault. If a connection had taken bytes from its socket and had no memory to keep them, the error was only logged, and the connection went on with the bytes after them. The tag of the message would then have been wrong, so no such message was accepted.

**Fix.** The loop that accepts treats a lack of memory like a lack of descriptors, and tries again. A connection that could not keep its bytes ends, and its caller makes another.

**What is left.** asyncio may have lost a task's wake-up by the time that its error reaches us. A server that ran on could then hang for good, which is worse than an exit, and a crash of the interpreter cannot be caught at all.

A later trial allowed six nodes no new address space for 4 s of a save, five times. Five nodes exited, and all five saves committed. One node had no memory to format a traceback, and one none to load a module as it started. A selector that tries again would pass the test below, but would have saved neither, so it was not added.

**Test.** `tests/unit/test_accepting.py`. Its last test shows the error from asyncio's own loop, and is expected to fail.

**Cost.** None.
