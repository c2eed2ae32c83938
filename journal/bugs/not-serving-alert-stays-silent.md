# `NotServing` did not fire when a leader lost all its nodes

**How it showed.** The review of 9c4015d found it. `status` said that the store did not serve, and `shardline_serving` stayed 1.

**Cause.** The metric said only whether the leader had ever begun.

**Fix.** It uses the condition by which requests are refused.

**Test.** `tests/simulation/cases/test_told_the_truth.py::test_a_leader_that_has_lost_all_nodes_does_not_count_as_serving`.

**Cost.** None.
