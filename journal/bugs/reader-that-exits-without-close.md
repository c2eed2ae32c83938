# A reader that exited without `close` made the other ranks fail after a change of leader

Found by a tester of [the fix for closed ranks](readers-fail-after-a-failover.md) (`reader_that_exits_without_close`).

**How it showed.** One rank of an evaluator ended normally without `close`. The coordinator restarted and a trainer committed. The other rank's next restore raised `PinExpiredError` after a minute.

**Cause.** Only `close` sent `Closed`, so the new leader could not tell that rank from one that was cut off.

**Fix.** An exit function sends `Closed` for every read-only Checkpointer that is still open. It does not run in a process that is killed or calls `os._exit`, and such a rank counts as dead, as before.

**Test.** `tests/integration/save/test_exit_without_close.py` shows that the message is sent, and `test_no_leader_waits_for_a_rank_that_has_closed` what follows from it.

**Cost.** A daemon thread, or an exit function that was registered before the library was imported, can still restore after that message. A leader on a rolled-back catalog would not wait to hear of that restore's pin.
