# `recover --force` chose another store because more of its disks answered

**How it showed.** The review of 9c4015d listed it as inherent. With a blank catalog and half of the nodes dead, two nodes on another store's disks outnumbered one real node. `recover --force` then rebuilt the other store's catalog, and jobs got its checkpoints.

**Cause.** `force` skipped the whole check that most of the expected nodes vouch for the records, although a node that disagrees is evidence and a silent one is not.

**Fix.** `force` gives up only silent nodes. If a node of a different store answers, the records need most of the expected nodes as before. Otherwise the command changes nothing, and names both sides.

**Test.** `test_it_does_not_choose_another_store_because_more_of_its_disks_answer` in `tests/simulation/cases/test_forced_recovery.py`.

**The same names.** The tester of that fix still got the other store, by giving its nodes the names of the real ones (`force_chooses_another_store_with_the_same_names`). The check looked at the leader's list of nodes, which has one of each name. It now also looks at the nodes that the plan leaves out. The next test in the file shows that.

**Cost.** The operator must first stop the nodes of the wrong store. If only those answer, [nothing can tell](no-trace-left.md#only-another-stores-disks-answer).
