# Thousands of runs took all nodes down

**How it showed.** With 10,000 runs on its disk, a node needed many seconds for one poll in every ten seconds (`many_runs_take_nodes_down`, in its two forms). The review of 9c4015d found it.

**Cause.** At each audit the index walked all saves once for each run.

**Fix.** It walks them once for all runs that have changed. A poll still looks at each run's folder.

**Test.** `test_an_audit_s_work_grows_only_in_step_with_the_runs` in `tests/unit/test_ailing_disk.py`.

**Cost.** None.
