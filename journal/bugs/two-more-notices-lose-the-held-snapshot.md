# Two more notices lose the held snapshot

An independent tester of the operator's tools found them, each in three runs of three. They are **open**.

**How to repeat them.** Start a trainer of one rank on a folder, under `unshare --pid --fork --mount-proc --kill-child bash -c '"$@"; true'`, so that all its processes end with it as in a container. It commits step 1, holds snapshots 2 and 3 of 64 MiB, and sleeps.

- Let it call `faulthandler.register(signal.SIGTERM, chain=True)` before it opens its Checkpointer, and send it SIGTERM.
- Or run it under torchrun, and send torchrun SIGUSR1.

The process dies at once, and the store has only step 1. With a plain SIGTERM both commit step 3.

**Cause.** faulthandler puts the default handler back and raises the signal again. Since [a writer stands before any handler](a-foreign-handler-hides-the-notice.md), `pass_on` in `native/notice.c` tells the agent first, but it waits for nothing. torchrun has no handler for SIGUSR1, so the exit at which Shardline waits never runs.

**Likely fix.** If `pass_on` kept SIGTERM blocked, it could see that the program's handler has put the default back, and wait as `on_notice` does. faulthandler asks for `SA_NODEFER`, so its signal arrives within the handler now. Within torchrun, Shardline would have to handle each fatal signal that torchrun does not. `shardline run` or a service agent should cover both today.

**Test.** `test_a_death_by_any_notice_waits_for_the_commit` in `tests/integration/save/test_notice.py` is expected to fail for both.
