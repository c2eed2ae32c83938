"""A job goes on from a held snapshot, which is then kept for its next restart, but for the documented exceptions."""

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
from simulation.faults import next_message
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


@pytest.mark.parametrize("why", ["replaced after its end", "went back"])
def test_a_writer_that_has_closed_passes_on_only_its_last_restore_and_holds_no_arena(why, monkeypatch):
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), *[Action("snapshot", 3)] * (why != "went back"), FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions), 2)
        elder = start(cluster, history, ["host2"], [HELD, *[Action("restore older", step=1)] * (why == "went back")])
        await asyncio.sleep(5)
        assert elder.is_over and history.restores[0].version.step == 2
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(1000))
        heir = start(cluster, history, ["host2"], [Action("save")], first_step=2, elder=elder, save_deadline=3)
        assert "deadline" in (await outcomes(heir, 1))[0]
        assert await step_of(start(cluster, history, ["host2"], [HELD], read_only=True), history, 30) == 1

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("lost", [["host2"], ["host2", "host3"]])
def test_a_newer_launchs_snapshot_takes_the_place_of_an_adopted_one_before_any_rank_hears_of_it(lost, monkeypatch):
    async def script(cluster, history):
        first = start(cluster, history, ["host0", "host1"], [Action("save"), Action("snapshot"), FOR_GOOD])
        await outcomes(first, 2)
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(1000))
        await outcomes(start(cluster, history, ["host0", "host1"], [HELD, Action("snapshot"), FOR_GOOD]), 1)
        third = start(cluster, history, ["host2", "host3"], [HELD, Action("snapshot"), FOR_GOOD])
        assert await next_message(cluster, "BeginMirror", 5)
        third.kill()
        await asyncio.sleep(2)
        for host in lost:
            cluster.power_off(host)
        last = start(cluster, history, ["host0"], [HELD], read_only=True)
        assert not third.outcomes and await step_of(last, history, 30) == (2 if len(lost) == 2 else 4)

    play(script, Shape(domains=3, hosts=4))
