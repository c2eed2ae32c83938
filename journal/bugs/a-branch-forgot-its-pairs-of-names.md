# A branch forgot its pairs of names

An independent tester found it, while trying to break [the fix for a branch's `rename`](a-branch-renamed-twice.md).

**How it showed.** One job of a branch ran without `rename={"ema": "model"}`. When the script had it again, the model got the average a second time, in silence.

**Cause.** Only a restore with a function carried the stored pairs forward.

**Fix.** Every restore of the branch's own step does.

**Test.** `test_the_pairs_outlast_a_job_without_them` in `tests/integration/torch/test_restarted_branches.py`.

**Cost.** Each such restore makes one more small read.
