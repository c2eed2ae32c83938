# One request of 191 kB took the leader past 4 GiB

**How it showed.** The review of 9c4015d found it. One `HostStatus` had 24 layouts of four million boxes each.

**Cause.** Each host's layout had a limit, and their sum had none.

**Fix.** `PlannedRows` counts what stays in memory of each host, after joining: rows, distinct names and bundles. It refuses the save beyond 1 GiB.
That request now takes the leader to 1.2 GiB. The limit is for one plan: one that is just within it takes a few times that, and a job may have several
launches plan at once.

**Test.** `tests/unit/test_plan_size.py`.

**Cost.** A save with over 13 million boxes of two axes that cannot be joined is refused. torchtitan's 405B model leaves under a million.
