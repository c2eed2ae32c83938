"""The minute for silent holders is waited where they may have the only copy of a part, and only once."""

import pytest

from simulation.cases.test_given_up_too_soon import hold_beside_a_spare
from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Shape
from simulation.faults import next_message
from simulation.programs import Action, Job, Program
from simulation.scenario import play


@pytest.mark.parametrize("read_only", [False, True])
def test_nobody_waits_again_for_unheard_hosts_that_a_restart_has_given_up_in_the_middle_of_a_commit(read_only):
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        job.kill()
        await next_message(cluster, "PutFragment", 10)
        for host in holders:
            cluster.power_off(host)
            cluster.power_on(host)
        change_leader(cluster)
        spare, cluster.hosts = cluster.hosts, holders
        first = Job(cluster, history, MODEL, Program([Action("restore")], 2, uses_all_hosts=True))
        assert await step_of(first, history, 20) == 1 and "step 2" in warnings_of(cluster, first)[0]
        cluster.hosts = spare
        second = restart(cluster, history, read_only=read_only)
        assert await step_of(second, history, 5) == 1

    play(script, Shape(domains=3, hosts=3))
