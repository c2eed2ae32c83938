# The drain of a large server never ended once its replacement had been added

**How it showed.** A tester of the runbooks had five servers with 2, 1, 1, 1 and 1 disks, and `--nodes 6`. Once a replacement for the large one was added, saves went from 3+2 to 4+2. The old server could then not be drained while such a step was kept (`replacing_the_largest_server_is_stuck`).

**Cause.** `stripe_width` turns `--nodes` into domains by counting the largest first. The two large ones made that four, so the store seemed planned too small for the full parity, and such a store uses every domain that it gets.

**Fix.** A store is not too small if its five smallest domains fit into `--nodes`. That holds for any store which was planned with five or more, whatever is added.

**Test.** `test_nor_does_one_that_replaces_a_server_of_any_size_in_a_store_of_five_or_more` in `tests/unit/test_domain_rules.py`.

**Cost.** A store of a few large servers that gains several small ones may stay at 3+2 until `--nodes` is raised, as the runbook for adding a node asks.
