# A rollback that a signal ends in its last millisecond raises, and still discards the snapshot

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

**This is open.** Found by a tester who aimed a timer at that moment (`signal_at_the_end_of_a_rollback`): 9 of 47 restores that raised, and 6 of 45 on 12cfd57.

**How it shows.** A handler raises at the very end of a job's own restore over a held snapshot. The restart resumes from the last commit, with no warning. `close` may raise `NotSavedError`, and blame another rank.

**Cause.** The worker has already told its agent that the restore returns. [Checking that this news was sent](restore-returns-while-its-worker-has-hung-up.md) has added one hand-over between threads to that window.

**Why no fix can close it.** The news must leave before `restore` returns, or a worker that died just after the return would have its snapshot committed, which is a wrong answer.
Python may run a handler between any two instructions, so also between the sending and the return. Holding signals back only moves the raise to the instruction that lets them in again, which is still inside the call.
Taking the news back afterwards would race with the discarding, and with the death of the process. The state has been filled by then, so the program has lost only what it had asked to give up.

**Test.** `test_a_rollback_that_a_signal_ends_at_its_last_moment_keeps_the_snapshot` in `tests/integration/restore/test_returning.py` is expected to fail.
