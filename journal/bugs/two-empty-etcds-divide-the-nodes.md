# Two coordinators on two empty etcds divided a new store's nodes

The review of 9c4015d listed it as inherent.

**How it showed.** A new store's two coordinators were started at once, each with another empty etcd. Both began a store, each node joined whichever wrote to it first, and saves could fail.

**Cause.** A coordinator learns of a wrong catalog from the nodes, and new nodes name none.

**Fix.** A node's tenure shows that another leader polls it. So if its nodes list several coordinators, the leader of a blank catalog begins only once no other has polled them for two polls. Two such leaders both wait, since only the operator knows which etcd is meant, and `status` says why. A coordinator that has not been started holds nobody up.

**Test.** `test_only_one_of_two_coordinators_on_two_empty_etcds_begins_a_store` in `tests/simulation/cases/test_no_trace_left.py`.

**Cost.** The first start of a store with several coordinators takes a second longer.

**What is open.** This rests on time. A coordinator that is paused between its last poll and its first record, and wakes just as the other begins, still divides the nodes with it. No checkpoint exists then, and clients say that their list names two stores. The same file has the expected failure.
