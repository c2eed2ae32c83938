# Smaller false statements and tracebacks

**How it showed.** The review of 9c4015d found it, by following the operator's pages. (1) commands.md said to replace a node in either order, and
`drain` refuses one of them. (2) With three of six nodes gone, `rm --lost` said to drain each, and the second `drain` is refused. (3) In a store of
two domains, `maintenance` did not say that saves stop. (4) Nothing said what to do about a damaged SQLite file. (5) While the catalog was slow to
take writes, a join blamed "some ranks". (6) An empty identity.json, and a `--file-size` of 400 digits, ended in tracebacks.

**Cause.** The texts were written for the usual case. The agent took the lack of an answer for a lack of ranks.

**Fix.** The page and the messages give remedies that work. A join blames ranks only if the leader has named them, and otherwise raises
`UnavailableError`. identity.json is checked as it is read, and a size is capped.

**Test.** `tests/simulation/cases/test_told_the_truth.py::test_rm_lost_names_a_remedy_that_works_where_drain_is_refused` and
`test_a_join_that_waits_for_the_catalog_blames_no_rank`;
`tests/integration/admin/test_up_among_others.py::test_maintenance_says_that_one_domain_takes_no_saves`, `test_a_damaged_catalog_names_its_remedy`,
`test_a_damaged_identity_is_named` and `test_a_size_of_any_length_is_a_size`. The change of commands.md has no test.

**Cost.** `maintenance` makes one more request.
