"""A reader restores a live job's snapshot, and its processes go on from that step with a Checkpointer that saves."""

import asyncio

import pytest

from shardline.agent.save.upload import Uploader
from simulation.cases.test_from_memory import HELD, start
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play


@pytest.mark.parametrize("is_replaced", [False, True])
def test_it_adopts_that_snapshot_unless_the_job_has_replaced_it(is_replaced, monkeypatch):
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), *[Action("snapshot", 3)] * is_replaced, FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions), 2)
        reader = start(cluster, history, ["host2"], [HELD], read_only=True)
        assert await step_of(reader, history, 2) == 2
        await asyncio.sleep(5)
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(1000))
        start(cluster, history, ["host2"], [Action("save")], first_step=2, elder=reader, save_deadline=3)
        await asyncio.sleep(5)
        last = start(cluster, history, ["host2"], [HELD], read_only=True)
        assert await step_of(last, history, 30) == (1 if is_replaced else 2)

    play(script, Shape(domains=3, hosts=3))
