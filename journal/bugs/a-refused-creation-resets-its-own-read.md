# A refused creation kept resetting the read that followed it

**Who found it.** `test_an_older_agent_uses_the_worker_s_key`, which failed once on a loaded machine.

**How it showed.** A sound MinIO counted as an archive that does not answer. The last error was "Connection reset by peer" for the read of the probe.

**Cause,** by reading. That read follows a conditional write which the server refuses. If it drops that connection, the read can still go out on it. Each new try began with the write, and so met the same. The failure did not come again in two runs, so this is not confirmed on MinIO itself.

**Fix.** The read is repeated once by itself.

**Test.** `tests/unit/test_refused_creation.py`.

**Cost.** A server that falls silent just after a refusal is waited for twice.
