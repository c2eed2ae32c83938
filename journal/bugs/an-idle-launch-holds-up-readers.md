# A launch that had only joined held up readers and `flush`

**How it showed.** The independent check opened a Checkpointer that may save, and left it idle, as a job does while it builds its model. With no fault at all, each restore by another launch then waited 10 s, and `shardline flush` failed and said that the idle launch's hosts did not answer.

**Cause.** The leader trusts a host's word only for members that it knows to be admitted, and went by their epochs. Its copy of a member is from the join, when that has none, and an idle host sends no further status.

**Fix.** Members also count as admitted if together they are the roster in the launch's record.

**Test.** `tests/simulation/cases/test_idle_launch.py`. One planted bug patches the changed line, and has the same effect with its new text.
