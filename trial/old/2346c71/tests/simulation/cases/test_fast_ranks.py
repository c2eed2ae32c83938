"""One rank makes many restores before another makes its first."""

import asyncio

from shardline.errors import PinExpiredError
from shardline.protocol.operator_api import GetStatus, Status
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def restore_ahead(steps: list[int]) -> None:
    async def script() -> None:
        cluster.start_servers()
        await finish(start(cluster, history, Action("save"), Action("save")))
        actions = [Action("restore older", step=step, only_by=rank) for rank in (0, 1) for step in steps]
        job = Job(cluster, history, MODEL, Program(actions, 2, read_only=True))
        assert await job.changed.until(lambda: job.errors or job.is_over, 500)
        if any("PinExpiredError" in each for each in job.errors):
            raise PinExpiredError(job.errors[0])
        assert [each.version and each.version.step for each in history.restores] == steps * 2
        await asyncio.sleep(2)
        assert not (await call(cluster, GetStatus(), Status)).pins
        assert not cluster.violations

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


def test_a_rank_that_loads_a_step_piece_by_piece_does_not_take_the_pins_of_a_slower_one() -> None:
    restore_ahead([2, *[1] * 70, 2, 1])


def test_nor_does_a_rank_that_changes_the_step_each_time() -> None:
    restore_ahead([1, 2] * 33)
