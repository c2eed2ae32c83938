"""The hosts that outlast a job tell the next leader that it has left nothing, so one lost host costs no minute."""

import asyncio

import pytest

from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Shape
from simulation.etcd import MEMBERS
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


@pytest.mark.parametrize("can_record", [True, False])
def test_the_leader_that_has_heard_of_the_job_s_death_is_lost(can_record):
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, [Action("snapshot"), Action("save"), FOR_GOOD]), 2)
        await asyncio.sleep(1)
        cluster.etcd.down.update(() if can_record else MEMBERS)
        cluster.power_off(cluster.hosts.pop())
        job.kill()
        await asyncio.sleep(1)
        assert not any(each.saves.mirrors.size for host in cluster.hosts for each in launches_on(cluster, host))
        change_leader(cluster)
        cluster.etcd.down.clear()
        assert await step_of(new := restart(cluster, history), history, 25) == 2 and not warnings_of(cluster, new)
        await asyncio.sleep(35)
        assert not any(each.id.run == MODEL.run for host in cluster.hosts for each in launches_on(cluster, host))

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("are_replaced", [False, True])
def test_nor_does_a_job_that_has_lost_no_host_cost_a_minute(hosts, are_replaced):
    """With memory folders, an agent that no longer knows the launch does not show that nothing is left of it."""

    async def script(cluster, history):
        actions = [Action("snapshot"), Action("save"), Action("save", 10), FOR_GOOD]
        await outcomes(job := start(cluster, history, actions), 2)
        for host in cluster.hosts if are_replaced else ():
            cluster.stop_agent(host)
        assert (await outcomes(job, 3))[-1] == "committed"
        await asyncio.sleep(1)
        cluster.etcd.down.update(MEMBERS)
        job.kill()
        await asyncio.sleep(2)
        change_leader(cluster)
        cluster.etcd.down.clear()
        assert await step_of(new := restart(cluster, history), history, 25) == 3 and not warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=hosts, keeps_files=True))


@pytest.mark.parametrize("racks", [("a", "b"), ("a", "a", "b", "b")])
@pytest.mark.parametrize("has_heard_all", [True, False])
def test_a_snapshot_that_a_restart_has_given_up_costs_no_minute_under_the_next_leader(racks, has_heard_all):
    """The survivors have outlasted their workers for so long that they leave as soon as their parts are freed."""

    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 2), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, len(racks), uses_all_hosts=True))
        assert await outcomes(job, 2) == ["committed", "held"]
        lost = [cluster.hosts.pop() for _ in range(racks.count("b"))]
        cluster.network.cuts.append((set(lost), set(cluster.hosts)))
        await asyncio.sleep(3)
        for host in lost:
            cluster.power_off(host)
        job.kill()
        if not has_heard_all:
            change_leader(cluster)
        await asyncio.sleep(31)
        for _ in range(2):
            assert await step_of(new := restart(cluster, history), history, 25) == 2
            assert "step 3" in warnings_of(cluster, new)[0]
            change_leader(cluster)

    play(script, Shape(domains=3, hosts=len(racks), racks=racks))
