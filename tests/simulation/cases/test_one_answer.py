"""All ranks of a launch get the same answer to their n-th restore, however late they ask."""

import asyncio

from simulation.cases.test_catalog_copies import latest_step_at
from simulation.cases.test_first_save import MODEL, finish
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def test_a_rewind_that_was_refused_for_lack_of_witnesses_is_refused_to_a_late_rank_too() -> None:
    async def script() -> None:
        cluster.start_servers()
        await finish(cluster, history, Program([Action("save")] * 3, 1, keep_last=3))
        actions = [Action("rewind", 5, step=1, only_by=0), Action("rewind", 30, step=1, only_by=1)]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        await asyncio.sleep(2)
        cluster.kill("node1")
        cluster.kill("node2")
        await asyncio.sleep(20)
        cluster.start_servers()
        assert await job.changed.until(lambda: job.is_over, 60)
        assert [each.version for each in history.restores] == [None, None]
        assert sum("RefusedError" in text for _, _, text in cluster.trace) == 2
        assert await latest_step_at(cluster, "coordinator0") == 3

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())
