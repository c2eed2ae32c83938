# A signal handler's call spoilt the call that it had interrupted, or waited for it

The review of 9c4015d found these five. A handler may call the Checkpointer between any two instructions of another call, and only the protocol's state had been protected from that.

| Bug | How it showed | Cause |
|---|---|---|
| `handler_save_is_zeroed_by_prepare` | A committed save restored with zeros in it. | The interrupted `prepare` went on touching the arena that the handler had filled. |
| `handler_swaps_the_copy_plan` | A committed save had two tensors swapped. | The call read its cached plan a second time, and got the handler's. |
| `handler_deadlocks_in_wait` | The handler's `commit` hung for ever. | The interrupted `wait` had the lock of an `Event`, which the thread that hears outcomes needed. |
| `handler_commit_blocked_by_logging` | The handler's `commit` raised at its deadline, for a committed step. | That thread waited for the lock of the program's log. |
| `handler_close_inside_close` | The job exited with 0 and its last save was lost, or `commit` said "closed". | `close` marked the Checkpointer as closed before it waited. |

**Fix.** `worker/copy_thread.py` now states three rules, and the worker follows them.

1. Whatever changes an arena's slot runs on the thread that already changes the protocol's state, where no handler lands. So does the one step with which `close` ends the Checkpointer, after its wait.
   A `close` that a handler has interrupted also waits for what the handler saved, and both report the same error.
2. A call reads each cache once. Looking for others found the same fault in the PyTorch adapter's clones, where it could read past the end of a tensor, and in its list of DDP's buffers.
3. No other thread waits long for what the main thread may hold. Each waiter of a `Latch` has its own lock, and other threads hand their log lines to a thread of their own (`worker/logs.py`).

**Tests.** `tests/unit/test_interrupted_staging.py` and `tests/integration/save/test_handlers.py`. Four of them run the handler before each line of the interrupted call in turn.

**Cost.** A call whose arena is not ready makes one more hand-over between threads. A process that logs from a background thread gets one more thread. A handler that has interrupted `prepare` waits for it to finish.
An outcome comes up to a second late if the log is blocked. No format or message has changed.
