# The agents of a store that was deleted and made anew never ended

Found by an independent tester.

**How it showed.** A job was killed with a snapshot held, its store was deleted, and it ran again. The first agents still ran 12 minutes later.

**Cause.** [Another store at the address is an outage](a-lost-mount-looked-empty.md), and an outage does not count against a held snapshot.

**Fix.** The time in which another store answers counts towards the ten minutes for which agents keep a dead job's snapshot. A live job is not affected.

**Test.** `test_agents_give_up_a_dead_job_s_snapshot_once_its_store_is_made_anew` in `tests/simulation/cases/test_stand_ins.py`.

**Cost.** An agent cannot tell this from a lost mount with a store beneath it. If that lasts for ten minutes after the job's death, the restart gets the last commit.
