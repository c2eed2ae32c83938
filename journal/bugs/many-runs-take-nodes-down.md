# Thousands of runs took all nodes down

**How it showed.** With 10,000 runs on its disk, a node needed many seconds for one poll in every ten seconds (`many_runs_take_nodes_down`, in its two forms). The review of 9c4015d found it.

**Cause.** At each audit the index walked all saves once for each run.

**Fix.** It walks them once for all runs that have changed. A poll still looks at each run's folder.

**Test.** `test_an_audit_s_work_grows_only_in_step_with_the_runs` in `tests/unit/test_ailing_disk.py`.

**The script in `wire/` is outdated.** It makes its runs with puts that show no key, which nodes [now refuse](job-forges-a-committed-step.md), so it exits with 2 before it has tested anything. A copy that shows the keys passes: with 16,000 runs on each of three nodes,
all were up at each of 38 looks, and 26 of 26 saves committed. That takes two minutes, so the test above takes its place. It forces an audit and counts the walks, so it fails at 50 runs on any machine, where the script needed thousands.

**Cost.** None.
