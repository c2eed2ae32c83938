# Another handler of SIGTERM hid the notice

Found by two independent testers.

**How it showed.** `jax.distributed.initialize()` installs a handler that only notes SIGTERM. The manual's loop trained on until its pods were killed, with step 60 held, and the restart got step 0. With Transformers' `enable_jit_checkpoint`, a job that was evaluating lost its held step too.

**Cause.** Our handler replaced only the default. Two adapters made up for that by telling the agent themselves, and that of Transformers did so only at its next save.

**Fix.** A writer stands before any handler that it finds (`native/notice.c`). It tells the agent with one packet, and calls that handler at once. It looks for a new one at each save and each heartbeat, and repeats the word to a new agent. An exit after such a signal waits for the commit, also if Python knows of no handler. The adapters' own lines are gone.

A handler may call the one that it has replaced, which may be ours. So each of up to eight distinct handlers gets its own function before it. To wait before the call would cover `os._exit` too, but the program's handler might then never run within the notice.

**Cost.** A program that swallows SIGTERM and goes on has each new snapshot committed from then on, as it had under `shardline run`.

**Tests.** `test_a_program_that_goes_on_after_the_signal_gets_its_commit_and_can_restore` and `test_a_program_that_fails_after_a_library_has_taken_the_signal_waits_for_the_commit` in `tests/integration/save/test_notice.py`.
