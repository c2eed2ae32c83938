"""A leader that inherits an unfinished change of the witnesses may have a rival whose catalog is from before it."""

import asyncio

import pytest

from simulation.cases.test_catalog_copies import commit, copy_etcd, first_commit, latest_step_at, restart
from simulation.cases.test_displacing import kill_in_turn
from simulation.cases.test_rewind_fences import set_read_only
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


@pytest.mark.parametrize(("domains", "steps"), [(4, [None, 21]), (6, [11, None])])
def test_only_one_of_them_commits_and_the_other_names_no_step(domains: int, steps: list[int | None]) -> None:
    """The rival keeps node0 and node1, and the heir has the others."""

    async def script() -> None:
        cluster.start_servers()
        heir, rival = await first_commit(cluster, history)
        cluster.kill(rival)
        set_read_only(cluster, True)
        copy, ours, theirs = copy_etcd(cluster), {heir, "host0"}, {rival, "host1", "server0"}
        cluster.network.cuts += [(ours, theirs), (theirs, ours)]
        await asyncio.sleep(5)
        theirs.add("server1")
        await asyncio.sleep(5)
        cluster.kill(heir)
        restart(cluster, rival, copy, url="the store's etcd")
        await asyncio.sleep(15)
        assert await latest_step_at(cluster, rival) == 1
        ours.update(f"server{number}" for number in range(2, domains))
        cluster.start(heir)
        await asyncio.sleep(15)
        set_read_only(cluster, False)
        await asyncio.sleep(10)
        for host, step in ("host0", 10), ("host1", 20):
            cluster.hosts = [host]
            program = Program([Action("save")], 1, overwrite=True, first_step=step, save_deadline=20)
            job = Job(cluster, history, MODEL, program)
            await job.changed.until(lambda job=job: job.is_over, 40)  # type: ignore[misc]
        assert [await latest_step_at(cluster, each) for each in (heir, rival)] == steps
        assert {each.step for each in history.committed()} == {1, *filter(None, steps)}

    cluster, history = Cluster(Loop(0), Shape(domains=domains, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())


_MAY_SERVE_A_RIVAL = pytest.mark.xfail(strict=True, raises=LookupError, reason="The silent half may have a leader.")


@pytest.mark.parametrize("coordinators", [1, pytest.param(2, marks=_MAY_SERVE_A_RIVAL)])
def test_the_heir_serves_with_half_of_the_former_witnesses_dead(coordinators: int) -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(5)
        set_read_only(cluster, True)
        await kill_in_turn(cluster, "node0", "node1", old := cluster.leader())
        cluster.start(old)
        await asyncio.sleep(10)
        step = await latest_step_at(cluster, cluster.leader())
        cluster.start("node0")
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, cluster.leader()) == 1
        if step != 1:
            raise LookupError("The leader named no step until a dead node had returned.")

    cluster, history = Cluster(Loop(0), Shape(domains=4, coordinators=coordinators)), History()
    cluster.loop.run(script())
