# `rm --all` left the parked parts of a run that had no commit

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

Found by a tester of [the fix that parks sooner](snapshot-is-parked-too-late.md), which made it likelier (`rm_cannot_free_parked_parts`).

**How it showed.** A job died before its first commit, and its held snapshot was stranded and parked. `rm --all` said that the run had no checkpoint, and the nodes kept the parts.

**Cause.** The client stopped at a run with no checkpoint, and the leader took such a request for a repeat.

**Fix.** The client then asks in a dry run whether a dead job has left the commit of a snapshot open. If so, the removal fences that launch, as for any run. A repeat of an ordinary removal names serials, so it still changes nothing.

**Test.** `test_rm_frees_the_parked_parts_of_a_run_that_has_no_commit` in `tests/simulation/cases/test_parking.py`.

**Cost.** None. In the first minute after the job's death, `rm` still says that there is no checkpoint.
