"""A reader of "held" waits for a passing fault or raises, and never goes back to the last commit."""

import asyncio

import pytest

from shardline.errors import AuthenticationError, StorageError, UnavailableError
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from simulation.cases.test_roll_calls import HOLD_STEP_2, JOB_HOSTS, is_warned, pause
from simulation.programs import Action
from simulation.serverless.cluster import FAR_HOSTS, READ_ONLY_HOST, _Connection
from simulation.serverless.story import RUN, tell
from simulation.worker import Worker

HELD = Action("restore", is_held=True)
KEEP_SNAPPING = Action("save"), Action("snapshot"), *[Action("snapshot", 10)] * 30


@pytest.mark.parametrize("fault", ["", "full", "cut", "pause"])
def test_a_reader_of_held_gets_the_snapshot_or_an_error(fault):
    async def script(story):
        cluster = story.cluster
        story.job(*HOLD_STEP_2, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        cluster.quota_objects = 1 if fault == "full" else None
        cluster.network.cuts += [({"host2"}, set(JOB_HOSTS))] * (fault == "cut")
        pause(story, JOB_HOSTS * (fault == "pause"), 25)
        reader = story.job(Action("restore", is_held=True), hosts=["host2"], read_only=True, timeout=15)
        await asyncio.sleep(2)
        cluster.quota_objects = None
        await asyncio.sleep(23)
        cluster.network.cuts[:] = cluster.firewall
        assert await reader.changed.until(lambda: reader.is_over, 60)
        assert story.restored(reader) == [2] or (fault and reader.errors and not any(story.restored(reader)))

    tell(script, hosts=3)


def begin(story, fault, hosts):
    story.cluster.quota_objects = 1 if fault == "full" else None
    story.cluster.network.cuts += [(set(hosts), set(JOB_HOSTS))] * (fault == "cut")
    for host in JOB_HOSTS * (fault == "lost hosts"):
        story.cluster.power_off(host)


@pytest.mark.parametrize("hosts", [["host2"], ["host2", "host3"]])
@pytest.mark.parametrize(("fault", "seconds"), [("full", 1), ("full", 8), ("cut", 35)])
def test_it_outlasts_a_fault_as_it_joins_and_another_once_it_is_open(fault, seconds, hosts):
    async def script(story):
        story.job(*KEEP_SNAPPING, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        later, ranks = Action("restore", 20, is_held=True), len(hosts)
        reader = story.job(HELD, later, ranks=ranks, hosts=hosts, read_only=True, timeout=120)
        for count in ranks, 2 * ranks:
            begin(story, fault, hosts)
            await asyncio.sleep(seconds)
            story.cluster.quota_objects = None
            story.cluster.network.cuts[:] = story.cluster.firewall
            await story.until(lambda count=count: sum(map(bool, story.restored(reader))) == count, 15, "the restore")
            await asyncio.sleep(19.5)
        assert min(story.restored(reader)) > 1 and story.steps() == [1] and not is_warned(story)

    tell(script, hosts=4)


@pytest.mark.parametrize("fault", ["full", "cut", "pause"])
def test_it_outlasts_a_long_fault(fault):
    async def script(story):
        story.job(*KEEP_SNAPPING, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        begin(story, fault, ["host2"])
        pause(story, JOB_HOSTS * (fault == "pause"), 200)
        reader = story.job(HELD, hosts=["host2"], read_only=True, timeout=300)
        await asyncio.sleep(200)
        story.cluster.quota_objects = None
        story.cluster.network.cuts[:] = story.cluster.firewall
        await story.finish(reader, 20)
        assert story.restored(reader)[0] > 1 and not is_warned(story)

    tell(script, hosts=3)


@pytest.mark.parametrize("timeout", [30, 120])
@pytest.mark.parametrize("fault", ["full", "cut", "lost hosts"])
def test_it_raises_at_its_timeout_if_the_fault_lasts_and_can_then_restore_the_commit(fault, timeout):
    async def script(story):
        async def read():
            worker = Worker(story.cluster, process, LaunchId(RUN, "reader"), LaunchMember(1, 0, 1, True), timeout)
            worker.protocol.member.timeout, state = timeout, story.model.state(0, 0, 1, 0)
            await worker.join()
            began = story.cluster.loop.now
            with pytest.raises(UnavailableError, match="may hold a snapshot"):
                await worker.restore(state, None, False, "held")
            assert story.cluster.loop.now - began == pytest.approx(timeout, abs=1)
            assert await worker.restore(state, None, False) == 1

        story.job(*KEEP_SNAPPING, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        begin(story, fault, ["host2"])
        await (process := story.cluster.new_process("reader", "host2")).spawn(read())

    tell(script, hosts=3)


@pytest.mark.parametrize("host", ["host2", FAR_HOSTS[0], READ_ONLY_HOST])
@pytest.mark.parametrize("end", ["closes", "is killed"])
@pytest.mark.parametrize("is_early", [False, True])
def test_it_gets_the_last_step_of_a_job_that_has_ended(host, end, is_early):
    async def script(story):
        job = story.job(
            *HOLD_STEP_2[:2], Action("snapshot", 30), *HOLD_STEP_2[2:] * (end == "is killed"), hosts=JOB_HOSTS, ranks=2
        )
        await asyncio.sleep(40 if end == "is killed" else 5)
        if is_early and host != "host2":
            reader = story.job(HELD, hosts=[host], read_only=True)
            await asyncio.sleep(15)
        job.kill() if end == "is killed" else await story.finish(job)
        if not is_early or host == "host2":
            await asyncio.sleep(900 * (not is_early))
            reader = story.job(HELD, hosts=[host], read_only=True)
        await story.finish(reader, 20)
        assert story.restored(reader) == [3] and not is_warned(story)

    tell(script, hosts=3)


@pytest.mark.parametrize(
    ("error", "timeout", "seconds"),
    [
        (StorageError("The mount is read-only.", is_of_the_mount=True), 120, 1),
        (AuthenticationError("This key may only read."), 120, 1),
        (StorageError("The bucket is full."), 4, 4),
    ],
)
def test_it_waits_for_room_only_where_that_can_help_and_within_its_timeout(monkeypatch, error, timeout, seconds):
    async def create_or_refuse(connection, name, data, create=_Connection.create):
        try:
            return await create(connection, name, data)
        except AuthenticationError:
            raise error from None

    async def script(story):
        story.job(*KEEP_SNAPPING, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        reader = story.job(*[Action("restore")] * 2, hosts=[READ_ONLY_HOST], read_only=True, timeout=timeout)
        await story.until(lambda: 1 in story.restored(reader), seconds, "the join and the first restore")
        await story.until(lambda: story.restored(reader) == [1, 1], 0.5, "the second restore")

    monkeypatch.setattr(_Connection, "create", create_or_refuse)
    tell(script, hosts=3)
