# Calls under a full quota fail only at their deadline

This is open. Under a full quota, the `save` or `restore` of a job that takes snapshots fails only at its deadline.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Neither call had ended after two minutes. With a deadline of 30 s, both failed and named the quota.

**Cause.** Such a job waits out full storage as it does an outage. Failing sooner would also fail the calls of a job whose quota is raised in time, and a shorter `save_deadline` or `timeout` already does that.

**Why no earlier failure is right.** Until the quota is raised, a job whose quota is raised a second before its deadline sees just what one sees whose quota never is. The first is promised its commit, since full storage is an outage. So the second cannot be failed any sooner.

**Test.** `test_a_call_under_a_full_quota_soon_fails` in `tests/simulation/cases/test_needless_waits.py`, as a strict expected failure.

## The verdict of a second reader

**The proof holds.** A running job's saves and restores are promised to wait while the storage is full, and nothing tells it whether room will come. This is a limit. The expected failure demands what that promise forbids, so it can never pass.
