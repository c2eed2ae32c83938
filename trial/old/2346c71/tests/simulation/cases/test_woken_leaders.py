"""A leader that was paused may go on after a successor on a copy of the etcd has come and gone."""

import asyncio

import pytest

from simulation.cases.test_catalog_copies import commit, copy_etcd, first_commit, restart
from simulation.cases.test_snapshots import MODEL
from simulation.cases.test_stuck_commits import set_full
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


@pytest.mark.xfail(strict=True, raises=LookupError, reason="Its term goes on, so it trusts what it knows of the ranks.")
def test_a_late_rank_gets_no_other_step_than_that_successor_gave() -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        leader, standby = await first_commit(cluster, history)
        cluster.kill(standby)
        cluster.hosts, earlier = ["host0", "host1"], len(history.restores)
        actions = [Action("restore", 5, only_by=0), Action("restore", 80, only_by=1)]
        reader = Job(cluster, history, MODEL, Program(actions, 2, read_only=True, uses_all_hosts=True))
        await asyncio.sleep(3)
        set_full(cluster, True)
        cluster.processes[leader].pause()
        restart(cluster, standby, copy_etcd(cluster), url="the store's etcd")
        await asyncio.sleep(30)
        assert [each.version and each.version.step for each in history.restores[earlier:]] == [1]
        cluster.power_off("host0")
        cluster.kill(standby)
        cluster.processes[leader].resume()
        set_full(cluster, False)
        await asyncio.sleep(10)
        cluster.hosts = ["host1"]
        await commit(cluster, history, 40)
        earlier = len(history.restores)
        assert await reader.changed.until(lambda: reader.is_over, 200)
        (late,) = (each.version and each.version.step for each in history.restores[earlier:])
        if late not in (1, None):
            raise LookupError(f"One restore gave step 1 to rank 0, and step {late} to rank 1.")

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())
