# A worker that cannot write a run commits to it through a running agent

**Open.** An independent tester found it on real processes, 2 of 2 times.

**How it shows.** A job runs in a folder. Another process may write the store's top, but only read the run's folder. On the job's host it opens the run for saving, restores and commits. On another host it is refused.
It needs the same uid, host and `/dev/shm`. The tester ran it as root without capabilities, and tried nothing between two real users.

**Cause,** by reading. `_folder_access` in `rpc/host_token.py` checks only the store's top, so the worker gets the job's agent. The proof of write access is the agent's.

**Test,** expected to fail. `test_a_worker_that_cannot_write_a_run_does_not_get_a_running_agent_s_rights` in `tests/integration/hosted/test_unequal_rights.py`.
