"""A fenced job's snapshot stays until the newcomer has something held or committed, and then never commits."""

import asyncio

import pytest

from shardline.admin.transfer.importing import Importer, Incoming
from shardline.agent.save.upload import Uploader
from shardline.errors import ShardlineError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from shardline.rpc.client import Client, LeaderClient
from shardline.worker.state import Box
from simulation.cases.test_from_memory import HELD, commits, restored, snapshots_on, start
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, flush, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import TOKEN, Shape
from simulation.programs import Action
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=3)
OLD, NEW = ["host0", "host1"], ["host2"]
RESTORE, SNAPSHOT, SAVE = Action("restore"), Action("snapshot"), Action("save")


@pytest.fixture
def delays(monkeypatch):
    """By step, how long its upload takes."""

    async def upload_slowly(self, grant, part):
        await asyncio.sleep(seconds.get(grant.attempt.step, 0))
        return await upload(self, grant, part)

    upload, seconds = Uploader.upload, {}
    monkeypatch.setattr(Uploader, "upload", upload_slowly)
    return seconds


async def hold_step_2(cluster, history, mirror=True):
    await outcomes(job := start(cluster, history, OLD, [SAVE, SNAPSHOT, FOR_GOOD], mirror=mirror), 2)
    return job


def replace(cluster, history, *actions, **options):
    return start(cluster, history, NEW, [*actions, FOR_GOOD], overwrite=True, first_step=6, **options)


@pytest.mark.parametrize(("old_mirror", "new_mirror"), [(True, True), (False, False)])
def test_a_rollback_does_not_get_the_snapshot_of_the_replaced_job(old_mirror, new_mirror):
    async def script(cluster, history):
        await hold_step_2(cluster, history, old_mirror)
        new = replace(cluster, history, SNAPSHOT, Action("restore", 2), mirror=new_mirror)
        assert await restored(new, history, 5) == [1]
        assert commits(history) == [1] and not snapshots_on(cluster, "host0")

    play(script, SHAPE)


@pytest.mark.parametrize("upload_seconds", [0, 10])
def test_a_staged_snapshot_replaces_a_held_one_by_its_commit_for_which_a_rollback_waits(delays, upload_seconds):
    async def script(cluster, history):
        delays[7] = upload_seconds
        await hold_step_2(cluster, history)
        new = replace(cluster, history, SNAPSHOT, Action("restore", 2), mirror=False)
        assert await restored(new, history, 5 + upload_seconds) == [7]
        await asyncio.sleep(1)
        assert commits(history) == [1, 7] and not snapshots_on(cluster, "host0")

    play(script, SHAPE)


def test_the_held_one_stays_if_the_newcomer_s_host_is_lost_before_that_commit(delays):
    async def script(cluster, history):
        delays[7] = 10
        await hold_step_2(cluster, history)
        await outcomes(replace(cluster, history, SNAPSHOT, mirror=False), 1)
        await asyncio.sleep(2)
        cluster.power_off(*NEW)
        assert await restored(start(cluster, history, OLD, [RESTORE]), history, 90) == [2, 2]

    play(script, SHAPE)


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize(("old_mirror", "new_mirror"), [(True, True), (True, False), (False, False)])
def test_a_takeover_commits_its_first_snapshot_if_its_resume_point_has_gone(
    delays, old_mirror, new_mirror, changes_leader
):
    async def script(cluster, history):
        delays[3] = 10
        actions = [SAVE, SNAPSHOT, *[Action("snapshot", 1)] * 4, FOR_GOOD]
        await outcomes(start(cluster, history, OLD, actions, mirror=old_mirror), 2)
        new = start(cluster, history, NEW, [HELD, Action("snapshot", 6), Action("restore", 2)], mirror=new_mirror)
        assert await restored(new, history, 1) == [2]
        await outcomes(new, 1)
        if changes_leader:
            change_leader(cluster)
        assert await step_of(new, history, 30) == 3

    play(script, SHAPE)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_rescue_that_is_under_way_ends_and_holds_up_no_reader(delays, changes_leader):
    async def script(cluster, history):
        delays[2] = 20
        (await hold_step_2(cluster, history)).kill()
        await asyncio.sleep(1)
        assert await outcomes(replace(cluster, history, SNAPSHOT), 1) == ["held"]
        if changes_leader:
            change_leader(cluster)
        assert await step_of(start(cluster, history, NEW, [RESTORE], read_only=True), history, 15) == 1
        await asyncio.sleep(25)
        assert 2 not in commits(history)

    play(script, SHAPE)


def test_the_snapshot_that_the_newcomer_has_restored_still_commits(delays):
    async def script(cluster, history):
        delays[2] = 5
        await hold_step_2(cluster, history)
        assert await outcomes(start(cluster, history, NEW, [HELD, SNAPSHOT, FOR_GOOD]), 1) == ["held"]
        await asyncio.sleep(10)
        assert commits(history) == [1, 2]

    play(script, SHAPE)


@pytest.mark.parametrize(("deadline", "expected"), [(1000, [1, 7]), (800, [1, 2])])
def test_it_is_committed_only_if_the_first_save_fails_however_long_that_takes(delays, deadline, expected):
    async def script(cluster, history):
        delays[7], old = 900, await hold_step_2(cluster, history)
        replace(cluster, history, SAVE, save_deadline=deadline)
        await asyncio.sleep(2)
        old.kill()
        await asyncio.sleep(920)
        assert commits(history) == expected

    play(script, SHAPE)


async def replace_a_lost_job(cluster, history, mirror):
    old = await hold_step_2(cluster, history)
    for host in OLD:
        cluster.power_off(host)
    old.kill(), change_leader(cluster)
    await outcomes(replace(cluster, history, SNAPSHOT, *[Action("snapshot", 20)] * 9, mirror=mirror), 1)


@pytest.mark.parametrize("mirror", [True, False])
def test_a_lost_job_does_not_fail_a_flush(mirror):
    async def script(cluster, history):
        await replace_a_lost_job(cluster, history, mirror)
        assert await flush(cluster) == 7

    play(script, SHAPE)


@pytest.mark.parametrize("mirror", [True, False])
def test_a_lost_job_does_not_fail_a_keep(mirror):
    async def script(cluster, history):
        await replace_a_lost_job(cluster, history, mirror)
        assert await call(cluster, Keep(MODEL.run, 1, True), Done) == Done()

    play(script, SHAPE)


def test_an_import_replaces_no_step_that_was_committed_behind_its_fence(monkeypatch, delays):
    async def upload_late(*arguments):
        await asyncio.sleep(5)
        return await upload(*arguments)

    async def import_step_2(cluster):
        boxes = [Incoming(Box("w", "uint8", (1,), (0,), (1,), 1), [b"a"].copy)]
        try:
            await Importer(boxes).run(LeaderClient(Client(TOKEN), cluster.store), MODEL.run, 2, lambda _: None)
        except ShardlineError as error:
            return str(error)
        return ""

    async def script(cluster, history):
        delays[2] = 4
        (await hold_step_2(cluster, history)).kill()
        await asyncio.sleep(1)
        importing = cluster.new_process("import", "desk").spawn(import_step_2(cluster))
        await asyncio.sleep(1)
        assert commits(history) == [1]
        assert "has reached step 2" in await importing
        assert await step_of(start(cluster, history, NEW, [RESTORE], read_only=True), history, 15) == 2

    upload = Importer._upload
    monkeypatch.setattr(Importer, "_upload", upload_late)
    play(script, SHAPE)
