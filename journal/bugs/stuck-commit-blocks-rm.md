# `rm` hung behind a stuck commit, though it was what would make room

**How it showed.** The review of 9c4015d filled the disks in the middle of a commit. `rm` of an old step got no answer in five minutes.

**Cause.** Only changes to other launches could pass a stuck commit (`rules.beside_commit`).

**Fix.** The removal of checkpoints other than the latest passes too. It is made in both bodies of the record, and the removed saves leave `live_serials`, so the nodes delete them even with no room for the record copy. What the commit itself retires is still kept until it settles.

**Test.** `tests/simulation/cases/test_rm_beside_a_stuck_commit.py`.

**Cost.** None.

**A check that was changed.** The simulator's auditor took all that an unsettled record drops for retired by its commit, and forgot that at the next unsettled record. It now protects whatever the record's `settled_body` has and its `body` lacks, in every such record. A checkpoint that leaves both still needs an operator's request.
