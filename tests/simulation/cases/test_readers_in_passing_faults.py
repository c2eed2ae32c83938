"""A reader of "held" that may write should wait for a passing fault or raise, and never go back to the last commit."""

import asyncio

import pytest
from open_bugs import demand, open_bug

from shardline.errors import AuthenticationError, StorageError
from simulation.cases.test_roll_calls import HOLD_STEP_2, JOB_HOSTS, is_warned, pause
from simulation.programs import Action
from simulation.serverless.cluster import READ_ONLY_HOST, _Connection
from simulation.serverless.story import tell

HELD = Action("restore", is_held=True)
KEEP_SNAPPING = Action("save"), Action("snapshot"), *[Action("snapshot", 10)] * 30
OUTLASTS_THE_WAIT = open_bug("After half of its timeout, its own coordinator answers with a commit.")


@pytest.mark.parametrize(
    "fault", ["", "full", *(pytest.param(each, marks=OUTLASTS_THE_WAIT) for each in ("cut", "pause"))]
)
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
        demand(story.restored(reader) == [2] or (fault and reader.errors), f"it gets {story.restored(reader)}")

    tell(script, hosts=3)


def begin(story, fault, hosts):
    story.cluster.quota_objects = 1 if fault == "full" else None
    story.cluster.network.cuts += [(set(hosts), set(JOB_HOSTS))] * (fault == "cut")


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


@pytest.mark.parametrize("timeout", [30, 120])
@pytest.mark.parametrize("fault", ["full", "cut"])
def test_it_waits_only_once_for_a_fault_that_lasts(fault, timeout):
    async def script(story):
        story.job(*KEEP_SNAPPING, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        begin(story, fault, ["host2"])
        reader = story.job(HELD, HELD, HELD, hosts=["host2"], read_only=True, timeout=timeout)
        await story.until(lambda: 1 in story.restored(reader), 60, "the first restore")
        await story.finish(reader, 15)
        assert story.restored(reader) == [1] * 3 and is_warned(story)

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
        reader = story.job(HELD, HELD, hosts=[READ_ONLY_HOST], read_only=True, timeout=timeout)
        await story.until(lambda: story.restored(reader) == [1, 1], seconds, "both restores")

    monkeypatch.setattr(_Connection, "create", create_or_refuse)
    tell(script, hosts=3)
