# A restarted agent made the archive anew in its bare mount point

An independent tester found this.

**How it showed.** The archive's mount went, and the agent restarted. `close` returned, and the real archive lacked the last step.

**Cause.** Only the agent's memory said that the archive had been made.

**Fix.** An agent makes an archive's folder only if a constructor has asked it for the check. One that restarts under a job is never asked.

**Cost.** If a new archive's folder cannot be reached from the job's start until its agent restarts, only the next launch makes it. The job warns, and `close` raises.

**Test.** `test_a_restarted_agent_does_not_make_the_archive_anew` in `tests/integration/hosted/test_archive.py`.
