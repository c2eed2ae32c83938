"""The leader's calendar jumps, which its monotonic clock does not."""

import pytest

from shardline.protocol.query_api import ListSteps, Steps
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader
from simulation.cases.test_snapshots import MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop, Process
from simulation.programs import Action, Job, Program

HOUR = 3600


@pytest.mark.parametrize(
    ("hours", "steps"),
    [([0, 0, 0, 0, 0], [1, 6]), ([0, 50, 0, 50, 0], [1, 5, 6]), ([0, 24, 48, 72, 96], [1, 4, 5, 6])],
)
def test_a_clock_that_jumps_at_every_commit_wears_no_hourly_step_away(
    hours: list[int], steps: list[int], monkeypatch: pytest.MonkeyPatch
) -> None:
    """Step 1 is from five hours ago. With each later step, the calendar is off by so many hours."""
    cluster, history, off = Cluster(Loop(0), Shape(domains=3)), History(), -5
    monkeypatch.setattr(Process, "calendar_time", lambda _: (500_000 + off) * HOUR + cluster.loop.now)

    async def commit() -> None:
        program = Program([Action("restore"), Action("save")], 1, keep_last=1, keep_hourly=3)
        assert await outcomes(Job(cluster, history, MODEL, program), 1) == ["committed"]

    async def script() -> None:
        nonlocal off
        cluster.start_servers()
        await commit()
        change_leader(cluster)
        for each in hours:
            off = each
            await commit()
        assert (await call(cluster, ListSteps(MODEL.run), Steps)).steps == steps

    cluster.loop.run(script())


@pytest.mark.parametrize("nodes_restart", [False, True])
def test_nor_does_one_that_jumps_at_every_change_of_leader(
    nodes_restart: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, history, off = Cluster(Loop(0), Shape(domains=3)), History(), 0
    monkeypatch.setattr(Process, "calendar_time", lambda _: (500_000 + off) * HOUR + cluster.loop.now)

    async def script() -> None:
        nonlocal off
        cluster.start_servers()
        for each in (-5, 0, 24, 48):
            off = each
            program = Program([Action("restore"), Action("save")], 1, keep_last=1, keep_hourly=3)
            assert await outcomes(Job(cluster, history, MODEL, program), 1) == ["committed"]
            change_leader(cluster)
            for name in cluster.nodes if nodes_restart else ():
                cluster.kill(name)
                cluster.start(name)
        if 1 not in (await call(cluster, ListSteps(MODEL.run), Steps)).steps:
            raise LookupError("The step from five hours ago is gone.")

    cluster.loop.run(script())
