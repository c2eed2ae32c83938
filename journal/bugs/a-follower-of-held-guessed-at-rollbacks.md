# A follower of "held" went back after a failure, and missed a rollback

**Who found it.** Three independent checks.

**How it showed.** An old job committed step 5 behind a restart's restore of step 2, and the follower got 5 and then 3. After a restart with `restore(state, "sound")`, it kept the diverged weights until the job had passed them.

**Cause.** It took any step below the last commit that it had seen itself for a rollback, and no other.

**Fix.** The record notes how far the run had got at a launch's restore. A launch that begins below that means to go back, and `Run.turned_by` names it. A count of such turns was tried on paper, but strands a follower that reads just after it rises.

**Cost.** Two fields of the record, and no further write.

**Test.** `tests/unit/test_following_held.py`.
