# A second try for a slow node

`test_a_node_that_does_not_answer_a_save_is_named` counts the requests that two hosts make of a node that never answers. It required exactly two, all given up. [Each host now offers the missing fragment once more](../bugs/a-mended-node-costs-the-second-parity.md) at the end of its upload, so it requires exactly four, all given up.

**Can a history that breaks a promise pass the new check and fail the old one?** No. The node must still be named first and take no byte, and the count is as exact.
