# A stranger's unproved words decided what a coordinator did

This covers `stranger_says_too_large` and `stranger_on_one_member_stops_the_store`. A tester of the fixes to the catalog found both.

**How it showed.** A user with no token held a dead etcd member's port. By passing a write on and answering "request is too large", it made `rm` report a refusal although the step was removed. By giving an unsafe version, it held every coordinator on that port for good.

**Cause.** The catalog looked for those words in the text of any error, and believed the first reply of a connection, which has no proof.

**Fix.** Only a reply that has passed the check of its proof can say that a request is too large or invalid. Every other failure means that the member is unavailable, so a write stays in doubt and the next member is tried. A member with a gate checks its own version, so the coordinator ignores what it says of that.
A server without a gate is believed only after the search for gates among the others, and only a proved reply counts as a gate there. A whole reply has a deadline, so that a trickle holds nobody.

**Tests.** `tests/integration/security/test_unproved_replies.py`.

**Cost.** A reply may take 4 s in all for a probe, and 32 s for a call.

**A fixture was replaced.** Two tests in `tests/integration/leader/test_catalog.py` put a fake member without a gate beside a real one with a gate. They had failed since coordinators began to shun such a member as an impostor. Their real member is now a bare etcd, and their assertions are unchanged.
