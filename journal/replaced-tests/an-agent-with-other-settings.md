# A test that relied on a lingering agent's settings

`test_a_host_with_no_peer_ports_is_passed_over_and_named` had a reader start one host's agent with `SHARDLINE_PEER_PORTS=off`, and then ran a job without the variable. Such an agent now [makes way](../bugs/a-lingering-agent-ignores-the-jobs-variables.md). The test starts that agent by hand, and asserts the same.
