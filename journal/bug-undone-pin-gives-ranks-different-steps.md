# Two ranks of one restore got different steps

**How it showed.** The review of 9c4015d let rank 0 restore step 1 while every disk was full, and rolled the catalog back by some seconds. Another job committed step 2, and rank 1 then got step 2 from the same restore.

**Cause.** A pin need not reach the witnesses, since restores must work on full disks. So the rollback went unnoticed, and the leader pinned anew what its record lacked.

**Fix.** Each rank remembers its last pin, and its agent reports that. Before the leader chooses a checkpoint, it puts back the pins that its record lacks (`rules.put_back_pins`). If that checkpoint is gone, or the ranks have gone on and remember only a later pin, the late rank gets `PinExpiredError`. A leader that has not heard all of a launch's ranks first waits up to 10 s for them, or 30 s if the run has committed in its term.

**Test.** `tests/simulation/cases/test_one_answer.py`, with a rank's host that reaches the new leader at once or late.

**Cost.** `LaunchMember` has a new field of about 20 bytes. After a change of leader, a launch that has lost a host waits up to 30 s for a restore.

**What is left.** If every rank that had the answer has exited or stays silent, nothing in reach knows of it. The leader then sees just what it sees when a rank restores after the others have left, which must work. The same file has this as an expected failure.
