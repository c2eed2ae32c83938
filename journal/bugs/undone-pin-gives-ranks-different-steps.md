# Two ranks of one restore got different steps

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** The review of 9c4015d let rank 0 restore step 1 while every disk was full, and rolled the catalog back by some seconds. Another job committed step 2, and rank 1 then got step 2 from the same restore.

**Cause.** A pin need not reach the witnesses, since restores must work on full disks. So the rollback went unnoticed, and the leader pinned anew what its record lacked.

**Fix.** Each rank remembers its last pin, and its agent reports that. Before the leader chooses a checkpoint, it puts back the pins that its record lacks (`rules.put_back_pins`). If that checkpoint is gone, or the ranks have gone on and remember only a later pin, the late rank gets `PinExpiredError`. A leader that has not heard all of a launch's ranks first waits up to 10 s for them.

**Test.** `tests/simulation/cases/test_one_answer.py`, with a rank's host that reaches the new leader at once or late.

**If the ranks that had the answer are gone,** nothing in reach knows of it, and the late rank still got the newer step. But the leader can tell when a lost answer could differ from its own. A launch's record now has its last *muster*: the term in which a leader had heard all of its ranks, and the highest serial that was committed then. A rollback ends the term, and one that undoes a commit is noticed. So a lost answer can differ if a later term has committed, or [has settled a stuck commit](stuck-commit-gives-ranks-different-steps.md), which the first version of this argument overlooked, and for a named step only if that is newer than the muster. The launch's own commits do not count, since all of its ranks made them after the same restores. A rewind can differ after any change of leader, since it may have been refused. In those cases the leader waits a minute for the unheard ranks, and then lets the restore expire (`rules.may_have_had_another_answer`).

Having the nodes or the other hosts remember the pin in memory would have served the test, but a restart of those would have brought the bug back.

**Cost.** `LaunchMember` has a new field of about 20 bytes, and a launch's record one of about 12. After a change of leader, a launch that has lost a host waits up to 10 s for a restore. If another job has committed since, or the restore is a rewind, it waits for a minute and raises `PinExpiredError`, even if no rollback has happened. [Ranks that have closed](readers-fail-after-a-failover.md) are not waited for.
