# Changes that wait for a whole test run

These commits are in the history, but their changes are not in the tree, since the whole suite has not run on them. `git cherry-pick` brings them in, in this order.

| Change | Commits | It still needs |
|---|---|---|
| An etcd member that has lost its disk copies the survivor, the soak asks the kernel for etcd's memory, and an agent listens on its former port. | e8d64957 47f31c14 17faccf2 6ed901b9 90194804 accc4b6f | A whole soak, and a second reader for its new measure. |
| A reader's request no longer scans all parts once a holder has failed. | 2093c64f | A run at 16,384 ranks. |
| A new leader holds snapshots while it plans, which takes 7 s in place of 20 at 4,096 hosts. A snapshot costs the leader 0.73 s in place of 1.08. | b4c6042e 4f9336da b0630a61 31c312f0 9633c94e e6a81b9e 26e9669e | A second reader for `launch/planner.py`. |
