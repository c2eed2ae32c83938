"""A fence ends no snapshot. The newest held one stays until a newer launch has something in its place."""

import asyncio

import pytest

from shardline.admin.transfer.importing import Importer, Incoming
from shardline.agent.save.upload import Uploader
from shardline.errors import InvalidInputError
from shardline.rpc.client import Client, LeaderClient
from shardline.worker.state import Box
from simulation.cases.test_from_memory import HELD, start
from simulation.cases.test_outages import change_leader, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step
from simulation.cluster import TOKEN, Shape
from simulation.faults import next_message
from simulation.programs import Action
from simulation.scenario import play


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("newcomers", [1, 2])
def test_a_held_snapshot_outlasts_first_saves_that_fail(newcomers, changes_leader, monkeypatch):
    async def script(cluster, history):
        old = start(cluster, history, ["host0", "host1"], [Action("save"), Action("snapshot"), FOR_GOOD])
        await outcomes(old, 2)
        is_mended = asyncio.Event()

        async def upload_later(*arguments):
            await is_mended.wait()
            return await upload(*arguments)

        monkeypatch.setattr(Uploader, "upload", upload_later)
        for _ in range(newcomers):
            new = start(cluster, history, ["host2"], [Action("save")], overwrite=True, first_step=7, save_deadline=3)
            assert "deadline" in (await outcomes(new, 1))[0]
        if changes_leader:
            change_leader(cluster)
        old.kill(), is_mended.set()
        assert await restored_step(cluster, history) == 2

    upload = Uploader.upload
    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("mirror", [True, False])
@pytest.mark.parametrize("milliseconds", range(0, 50, 10))
def test_a_live_job_keeps_its_newest_snapshot_whenever_it_is_fenced(milliseconds, mirror, monkeypatch):
    async def upload_no_save(self, grant, part):
        await asyncio.sleep(0 if grant.attempt.is_snapshot else 1e6)
        return await upload(self, grant, part)

    async def script(cluster, history):
        old = start(cluster, history, ["host0", "host1"], [Action("snapshot")] * 200, mirror=mirror)
        await outcomes(old, 2)
        save = Action("save", milliseconds / 1000)
        await outcomes(start(cluster, history, ["host2"], [save], overwrite=True, save_deadline=3), 1)
        versions = (each for each in history.versions.values() if each.launch is old.launch)
        best = "held" if mirror else "staged"
        newest = max(each.step for each in versions if any(call.status == best for call in each.calls))
        assert newest <= await restored_step(cluster, history) < 200

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_no_save)
    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("is_replaced", [False, True])
def test_it_adopts_the_newest_snapshot_whichever_it_has_restored(is_replaced, monkeypatch):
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
        assert await step_of(last, history, 30) == (3 if is_replaced else 2)

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("imports", [False, True])
def test_an_import_that_fails_ends_no_adopted_snapshot(imports, monkeypatch):
    async def import_too_much(cluster):
        boxes = [Incoming(Box("w", "uint8", (1,), (0,), (1,), 1), [b"ab"].copy)]
        with pytest.raises(InvalidInputError):
            await Importer(boxes).run(LeaderClient(Client(TOKEN), cluster.store), MODEL.run, 9, lambda _: None)

    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions), 2)
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(1000))
        await outcomes(heir := start(cluster, history, ["host2"], [HELD, Action("save")], save_deadline=3), 1)
        assert await heir.changed.until(lambda: heir.is_over, 30)  # Its `close` waits for the commit of step 2.
        if imports:
            await cluster.new_process("import", "desk").spawn(import_too_much(cluster))
        last = start(cluster, history, ["host2"], [HELD], read_only=True)
        assert await step_of(last, history, 30) == 2

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("why", ["replaced after its end", "went back"])
def test_the_newest_snapshot_outlasts_the_failed_save_of_a_second_checkpointer(why, monkeypatch):
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), *[Action("snapshot", 3)] * (why != "went back"), FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions), 2)
        elder = start(cluster, history, ["host2"], [HELD, *[Action("restore older", step=1)] * (why == "went back")])
        await asyncio.sleep(5)
        assert elder.is_over and history.restores[0].version.step == 2
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(1000))
        heir = start(cluster, history, ["host2"], [Action("save")], first_step=2, elder=elder, save_deadline=3)
        assert "deadline" in (await outcomes(heir, 1))[0]
        assert await step_of(start(cluster, history, ["host2"], [HELD], read_only=True), history, 30) == (
            2 if why == "went back" else 3
        )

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
        assert not third.outcomes and await step_of(last, history, 30 + 50 * (len(lost) == 2)) == (
            2 if len(lost) == 2 else 4
        )

    play(script, Shape(domains=3, hosts=4))
