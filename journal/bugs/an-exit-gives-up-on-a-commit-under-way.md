# An exit gave up on a commit that was under way

It was listed as a limit. An independent tester showed it under default settings.

**How it showed.** A pod had 120 s of notice, and its commit took 37 s. torchrun left after 26 s, the agent died with the pod, and the held snapshot was lost.

**Cause.** The wait was a guess at the scheduler's notice. But a scheduler enforces its notice itself, so leaving early gains nothing.

**Fix.** The 25 s count only time in which no commit is under way. While the leader has one open, or the host writes to its disk, the agent says so to each process that waits, and that begins the 25 s anew (`agent/notices.py`). `save_deadline` bounds the whole wait, as it does under `shardline run`. It holds for torchrun, for a worker in our handler, for the exit of a program with its own, and for a worker that waits for the other ranks' signals.

| Sign of progress | Verdict |
|---|---|
| Bytes that this host has uploaded | They move only by sections, and a host that has finished may have the leader or a mirror. |
| An open commit, and no try that has failed | One failure, as when a node restarts, would cut every later try off. |
| **An open commit, with a leader that answers and can record it** | Chosen. |

**Cost.** A job that is ended by hand may take as long as its commit. A second Ctrl-C ends torchrun's wait. Its elastic restarts wait for nothing, as before. Another launcher's restart waits until its own SIGKILL.

**Tests.** `test_an_exit_waits_for_as_long_as_its_commit_is_under_way` and `test_an_exit_waits_only_a_while_for_a_store_that_is_out` in `tests/integration/save/test_notice.py`. [One test was replaced](../replaced-tests/the-wait-at-sigterm.md).
