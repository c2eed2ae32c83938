# The test that pinned a wait of 25 s at SIGTERM

| Test | Before | Now |
|---|---|---|
| `test_a_worker_whose_commit_takes_too_long_dies_and_says_so` | With default settings, a worker whose commit was under way had to die after 25 s. That [lost the held snapshot](../bugs/an-exit-gives-up-on-a-commit-under-way.md). | Its job has a `save_deadline` of 25 s, which now bounds the wait. Its assertions are unchanged. |

A new test has the bound of 25 s for a store that is out, and another the longer wait.
