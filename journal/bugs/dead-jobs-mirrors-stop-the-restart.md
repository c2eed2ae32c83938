# A dead job's mirrors stopped its restart

**How it showed.** On hosts with room for 7.5 shares, a quick restart's snapshots failed for lack of memory, and the third call raised (`dead_jobs_mirrors_stop_the_restart`). The review of 9c4015d found it.

**Cause.** A launch that had ended left its spare mirrors to the timed collection of garbage. The lack of memory then counted as the new program's fault.

**Fix.** A launch drops its parts and its mirrors as it ends. Until then, the spare mirrors of a launch without workers count as memory that will soon be free, so a snapshot that fails for them does not count against the job.

**Test.** `test_the_mirrors_of_a_launch_go_when_it_ends` in `tests/unit/test_agent_memory.py`.

**Cost.** None.
