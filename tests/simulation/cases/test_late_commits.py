"""Commits that come long after the decision to make them."""

import asyncio

import pytest

from shardline.agent.save.upload import Uploader
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.planner import Planner
from shardline.errors import StorageError
from simulation.cases.test_from_memory import HELD, start
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=3, is_warm=False)


def delay_uploads(monkeypatch, seconds_by_step):
    async def upload_late(self, grant, part):
        await asyncio.sleep(seconds_by_step.get(grant.attempt.step, 0))
        return await upload(self, grant, part)

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_late)


def fail_step_2_late(monkeypatch, seconds):
    """Its hosts take that long to fail, and so do their partners."""

    async def fail_late(self, grant, part):
        if grant.attempt.step == 2:
            await asyncio.sleep(seconds)
            raise StorageError("The upload has failed.")
        return await upload(self, grant, part)

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", fail_late)


def test_a_rescue_that_a_reader_has_asked_for_commits_a_later_snapshot_too(monkeypatch):
    async def script(cluster, history):
        fail_step_2_late(monkeypatch, 5)
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 10), Action("restore"), FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions), 2)
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:  # as it seems to a new leader
            patch.setattr(Membership, "are_workers_failing", lambda *_: True)
            assert await step_of(start(cluster, history, ["host2"], [HELD], read_only=True), history, 5) == 2
        await asyncio.sleep(15)
        assert [(each.attempt.step, each.is_rescue) for each in history.commits] == [(1, False), (3, True)]

    play(script, SHAPE)


def test_only_the_adopted_snapshot_commits_though_an_earlier_one_was_being_opened(monkeypatch):
    """The timer has chosen step 2 and its upload has begun. A new leader opens it again just behind the fence."""

    async def script(cluster, history):
        async def plan_until_the_fence(self, save, *others):
            if (found := await plan(self, save, *others)) and save.attempt.step == 2:
                await asyncio.sleep(2)
            return found

        delay_uploads(monkeypatch, delays := {2: 100})
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 2), FOR_GOOD]
        await outcomes(start(cluster, history, ["host0", "host1"], actions, commit_every=1), 3)
        heir = start(cluster, history, ["host2"], [HELD, Action("snapshot", 3.5), FOR_GOOD])
        await asyncio.sleep(2)
        assert history.restores[-1].version.step == 3
        monkeypatch.setattr(Planner, "plan_or_catch_up", plan_until_the_fence)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        delays[2] = 1
        await outcomes(heir, 1)
        await asyncio.sleep(10)
        assert [each.attempt.step for each in history.commits] == [1, 3]

    plan = Planner.plan_or_catch_up
    play(script, SHAPE)


@pytest.mark.parametrize("pause", [0, 2])
def test_a_later_snapshot_than_the_restored_one_outlasts_the_fence(monkeypatch, pause):
    """The heir restores step 3, and the old job holds step 4. With a pause, the fence comes in the leader's round."""

    async def script(cluster, history):
        async def plan_until_the_fence(self, save, *others):
            if (found := await plan(self, save, *others)) and save.attempt.step == 2:
                await asyncio.sleep(pause)
            return found

        delay_uploads(monkeypatch, delays := {2: 100, 3: 100})
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 2), Action("snapshot", 1), FOR_GOOD]
        old = start(cluster, history, ["host0", "host1"], actions, commit_every=1)
        await outcomes(old, 3)
        start(cluster, history, ["host2"], [HELD, Action("save", 3.5)], save_deadline=3)
        await asyncio.sleep(2)
        assert history.restores[-1].version.step == 3 and old.outcomes[-1] == "held"
        monkeypatch.setattr(Planner, "plan_or_catch_up", plan_until_the_fence)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        delays[4] = 1000
        await asyncio.sleep(10)
        last = start(cluster, history, ["host2"], [HELD], read_only=True)
        assert await step_of(last, history, 130) == 4

    plan = Planner.plan_or_catch_up
    play(script, SHAPE)
