"""A job goes on from a held snapshot, which is then kept for its next restart, but for two documented exceptions."""

import asyncio

import pytest

from shardline.admin.transfer.importing import Importer, Incoming
from shardline.agent.save.upload import Uploader
from shardline.errors import InvalidInputError
from shardline.rpc.client import Client, LeaderClient
from shardline.worker.state import Box
from simulation.cases.test_from_memory import HELD, start
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import TOKEN, Shape
from simulation.programs import Action
from simulation.scenario import play


@pytest.mark.parametrize("is_replaced", [False, True])
def test_it_adopts_that_snapshot_unless_the_job_has_replaced_it(is_replaced, monkeypatch):
    """A reader restores a live job's snapshot, and its processes go on with a Checkpointer that saves."""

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


@pytest.mark.parametrize("imports", [False, True])
def test_an_import_ends_an_adopted_snapshot_even_if_it_fails(imports, monkeypatch):
    async def import_too_much(cluster):
        boxes = [Incoming(Box("w", "uint8", (1,), (0,), (1,), 1), [b"ab"].copy)]
        with pytest.raises(InvalidInputError):
            await Importer(boxes).run(LeaderClient(Client(TOKEN), cluster.store), MODEL.run, 9, lambda _: None)

    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions), 2)
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(1000))
        await outcomes(start(cluster, history, ["host2"], [HELD, Action("save")], save_deadline=3), 1)
        if imports:
            await cluster.new_process("import", "desk").spawn(import_too_much(cluster))
        last = start(cluster, history, ["host2"], [HELD], read_only=True)
        assert await step_of(last, history, 30) == (1 if imports else 2)

    play(script, Shape(domains=3, hosts=3))
