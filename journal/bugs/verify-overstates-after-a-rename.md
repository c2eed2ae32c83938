# `verify` overstated the margin after a node was renamed

**How it showed.** A node got a new name and domain at its old address. `ls` said 0, and `verify` said that the step could lose a domain (`verify_overstates_after_a_rename`). The review of 9c4015d found it.

**Cause.** `verify` took the address's domain from the old name, which was down.

**Fix.** It looks a holder up by its name and address together.

**Test.** `test_verify_counts_an_address_in_the_domain_of_the_node_that_is_up` in `tests/simulation/cases/test_verify.py`.

**Cost.** None.
