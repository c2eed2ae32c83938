# Changes to tests that no page had listed

This is a second reader's verdict. I read every hunk that removed or changed a line of a test since 975ade64, and four older changes.

| Test | Change | Verdict |
|---|---|---|
| `test_late_hosts.py` | A new file of that name replaced `test_a_restart_that_is_first_to_reach_a_new_leader_resumes_from_the_snapshot`. | **Weaker, and mended.** The test is back as it was, and passes. |
| `test_sick_hosts.py`, a newer snapshot that needs the host | The restart left the host out, the test powered it off, and its upload took 50 s in place of 200. | **Weaker, and mended.** It no longer showed that a restart gives up a host that lives and never uploads. The old form passes, and is back beside the new one. |
| `test_monitoring.py`, failed commits | It no longer asserted that `flush` fails for a snapshot of a kept step. | Its counts are as strict. **That assertion is back** as `test_flush_fails_and_says_why`, which also checks the error's class and reason. |
| `test_two_tries.py`, a late withdrawal | It waits 5 s in place of 0.5 for each snapshot's outcome. | As strict. The leader gives a silent host 5 s before it says `staged`, and the test fails without the pause. That outcome is only its setting, and it still requires that nothing commits. |
| `megatron_rank.py` | `load` passes a step on, and `commit` a generation. | As strict. The default step is the old call. |
| `test_transfer_drops_nothing.py` | An import that lacks a rank's file is refused, where it warned. | Stricter. |
| `test_transfer_drops_nothing.py`, `test_transfer_sources.py` | Two tests name their two formats, where they took all. | The same cases. They do not cover the export to Hugging Face. |
| `test_restore_partitions.py`, busy peers | It is no longer expected to fail, and allows one read of storage in place of 1.1. | Stricter. |
| `test_formats.py` | It checks blocks as they arrive, in random slices, and a flipped bit. | Stricter. |
| `test_help.py` | It leaves out three programs that only benchmarks start, and takes "Usage:" too. | As strict for what a user runs. |
| The simulator's seeds | One in five has combiners, and takes the paths of a large job. | The checks and limits are the same, and they look inside batches. |
| The planted bugs | They follow the code to its new files. | The same bugs and rules. |

The rest are new names and signatures.

The drill of a slow host is still [lighter under a fault of the leader](partners.md), though that bug is fixed. Its scripted case covers the fix.

I made one change myself, and nobody else has read it. `test_a_slow_follower_gets_every_step_and_keeps_the_best` now waits for the same list of reasons, since [a step stays a follower's](../bugs/one-rank-of-a-follower-cannot-keep.md) until the leader has heard that all ranks have left it.
