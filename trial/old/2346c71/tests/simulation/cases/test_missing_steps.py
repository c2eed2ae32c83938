"""A restore names a step that the run does not have, while too few nodes are up to read its last commit."""

import asyncio

import pytest

from simulation.cases.test_outages import cut_off, hold_step_2
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program

DOWN = "node0", "node1", "node2"


async def error_of_restore(cluster: Cluster, history: History, step: int) -> str:
    job = Job(cluster, history, MODEL, Program([Action("restore older", step=step)], 1, timeout=20))
    assert await job.changed.until(lambda: job.is_over, 60)
    said = [text for _, who, text in cluster.trace if who.startswith(f"{job.launch}/")]
    return next((name for name in ("NotFoundError", "UnavailableError") if any(name in text for text in said)), "")


@pytest.mark.parametrize("writer", ["has ended", "was killed", "still runs"])
def test_it_is_not_found_if_no_host_can_have_it(writer: str) -> None:
    async def script() -> None:
        cluster.start_servers()
        if writer == "has ended":
            await outcomes(start(cluster, history, [Action("save")]), 1)
        else:
            job = await hold_step_2(cluster, history)
        await asyncio.sleep(2)
        for node in DOWN:
            cluster.kill(node)
        if writer == "was killed":
            job.kill()
        await asyncio.sleep(5)
        assert await error_of_restore(cluster, history, 99) == "NotFoundError"

    cluster, history = Cluster(Loop(0), Shape(domains=6, hosts=2)), History()
    cluster.loop.run(script())


def test_it_is_unavailable_while_silent_hosts_may_have_it() -> None:
    """They do have it here, so `NotFoundError` would send the program back to an older step for nothing."""

    async def script() -> None:
        cluster.start_servers()
        job = await hold_step_2(cluster, history)
        cut_off(cluster, cluster.hosts)
        job.kill()
        cluster.hosts = ["spare"]
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await asyncio.sleep(3)
        for node in DOWN:
            cluster.kill(node)
        await asyncio.sleep(5)
        assert await error_of_restore(cluster, history, 2) == "UnavailableError"
        cluster.start_servers()
        heal(cluster)
        assert await error_of_restore(cluster, history, 2) == ""

    cluster, history = Cluster(Loop(0), Shape(domains=6, hosts=2)), History()
    cluster.loop.run(script())
