# `drain` of one of two dead servers waited in silence

**How it showed.** One of two nodes died. The operator added a node in a new domain and drained the dead one. Repair finished, but `drain` never ended and said nothing (`replacing_one_of_two_servers_hangs`). A tester of the runbooks found it.

**Cause.** A quorum of two witnesses cannot be replaced by one of them, so the dead node stays a witness. `drain` looked only at fragments that had no node to go to.

**Fix.** Once nothing is lacking, `drain` passes on the problem and the remedy that `status` gives, and exits with 6. The rule for quorums is unchanged, so saves still fail until the operator runs `recover --force`, or starts a node under the dead one's name as the runbook says.

**Test.** `tests/unit/test_drain_verb.py`.

**Cost.** None.
