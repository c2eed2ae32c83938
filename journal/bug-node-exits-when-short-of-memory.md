# A node exits when it can allocate no memory

**This bug is open.** Nothing is lost by it, and a supervisor restarts the node.

**How it shows.** The checks of the promises, on 9c4015d and after the fixes, limited the address space of some nodes to what they already used, for 6 s. Three nodes in all exited with 1.

**Cause.** On one, a `MemoryError` ended the loop that accepts connections. On another it came out of asyncio's own loop, so catching it in ours would not be enough. No fix has been tried.

**Test.** `tests/unit/test_accepting.py` shows the first way, and is expected to fail.
