# Joining two lines undid a `keep`, and dropped branches

**Who found it.** A reviewer.

**How it showed.** On a FUSE mount, an operator kept a step that `keep_every` had kept, and another mount missed that. After the two lines were joined, the step was unprotected. The other line's branches were gone too, so retention could take a branch's parent.

**Cause.** The merge united the periodic steps, and ignored 14 of the record's 31 fields.

**Fix.** `catalog/forks.py` has a rule for each field. The stronger mark wins, branches and doubts are united, and the retention goes with the latest step. The last sound step makes way. An offer to an archive counts only if both lines vouch for it, since either may have lost a step.

**Cost.** An archive that only one of the lines has copied to keeps its steps in doubt. A release on one line is undone by the other's mark, as before.

**Test.** `tests/unit/test_merging_lines.py`, which also demands a rule for each new field.
