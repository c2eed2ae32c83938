# The first snapshot after `describe` could block for 3 s

**How it showed.** Twice the history checker saw an overlapped `snapshot` block for about 3 s and fail for its `stall_limit` of 2 s. The first time, that was put down to a starved machine. The second record has a `describe` just before the call, and the loss of a host.

**Cause.** A job that has taken snapshots describes through a read-only launch, and its next save closed that launch. In a folder or a bucket, closing waits up to 3 s for the coordinator. In any store it waits up to 3 s for a thread that may be starting an agent. The third promise says that a save waits for no other process.

**Fix.** The save leaves that to a thread. The next `describe`, `restore` or `close` waits for the thread, so nothing outlives the Checkpointer.

**Option.** Closing without asking the coordinator would have left the second wait.

**Test.** `test_a_snapshot_does_not_wait_for_the_launch_that_has_described_to_close` in `tests/integration/restore/test_held.py`.
