# A takeover's pin, and its early commit

`test_a_held_snapshot_ends_those_of_the_fenced_job_that_nobody_has_restored` failed once under load, since the restored step 2 was committed too. That is right if the old job still has it, and the test had assumed that the restore's pin was gone before the old job went on. It now waits for that.

It also demanded that nothing is committed until the new job closes. But such a job now [commits its first snapshot at once](../bugs/a-takeover-commits-no-resume-point.md), so step 7 may be there. Steps 3 and 4 must still never commit, and the last listing is unchanged.

## The verdict of a second reader

**No.** The only new listing that passes is `[7]`, the new job's own held step, and no promise forbids its early commit. A commit of step 2, 3 or 4 still fails. Step 7 must still be the only checkpoint at the end, be no rescue, and restore whole.

The wait fails if the pin stays. It does take away the order in which the old job goes on under the pin, but the old test met that only by chance, and then refused a right answer.
