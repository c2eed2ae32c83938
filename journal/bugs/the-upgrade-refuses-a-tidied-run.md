# After the upgrade, an archive refused a run that had been rewound and tidied

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

An independent tester found this.

**How it showed.** Under the earlier release, an operator rewound to 20 and removed the archived step 30. After the upgrade the constructor raised, and its advice led back to the bad step.

**Cause.** An older archive wanted a run that had got strictly further than its latest.

**Fix.** It also takes a run that got as far and has turned back, unless the archive had reached that step before. A fork that has merely caught up is still refused.

**Cost.** An older record looks the same after `rm --lost`, when the archive has the only copy of a good step. So the archive keeps that step, and refuses a new save of that one number, which the earlier release took.

**Test.** Those with `tidied` in `tests/unit/test_ancestry.py`.
