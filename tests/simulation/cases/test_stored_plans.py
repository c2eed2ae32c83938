"""A large plan is made once. If the stored one is of no use, that costs only time."""

import asyncio
import math
from dataclasses import replace

import pytest

from shardline.coordinator.launch import planner, stored_plans
from shardline.coordinator.records import rules
from shardline.errors import StorageError
from shardline.format.records import Run, StoredPlan
from shardline.hosting.seats import unpack_seat
from shardline.objects import layout
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation import stories
from simulation.cases.test_from_memory import HELD, restored
from simulation.cases.test_outages import change_leader, set_full
from simulation.cases.test_repair_goes_on import start_verify
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, SHAPE, outcomes, start
from simulation.cluster import Shape
from simulation.faults import among
from simulation.objects import Weather
from simulation.programs import Action, Job, Program
from simulation.scale import as_if_large
from simulation.scenario import play
from simulation.serverless.story import RUN, tell

ONE_COORDINATOR = replace(SHAPE, coordinators=1)
SNAPSHOT = Action("snapshot", after_seconds=1)


@pytest.fixture(autouse=True)
def made(monkeypatch):
    """The digests of the plans that are made. Each takes 3 s."""

    async def plan_slowly(make, digest, layouts):
        digests.append(digest)
        await asyncio.sleep(3)
        return make(digest, layouts)

    digests = []
    monkeypatch.setattr(planner, "in_thread", plan_slowly)
    with as_if_large():
        yield digests


@pytest.mark.parametrize("loses_a_node", [False, True])
def test_neither_a_new_leader_nor_a_restart_on_the_same_split_plans_again(made, loses_a_node):
    async def script(cluster, history):
        def launch(*actions):
            return Job(cluster, history, MODEL, Program([*actions, FOR_GOOD], 3, axes=(0, 0), uses_all_hosts=True))

        job, sent = launch(SNAPSHOT, SNAPSHOT), []
        assert await outcomes(job, 2) == ["held"] * 2
        if loses_a_node:
            cluster.power_off(next(each for each in cluster.drives if each.startswith("node")))
        with among(cluster.taps, lambda _, __, message: isinstance(message, HostStatus) and sent.append(message)):
            with among(cluster.network.cuts, (set(cluster.hosts), {"coordinator0"})):
                change_leader(cluster)
                job.kill()
                await asyncio.sleep(10)
            assert set(await restored(restart := launch(HELD, SNAPSHOT), history, 30)) == {2}
        assert sent and not any(each.layouts for each in sent), "the layouts have come with the plan"
        assert await outcomes(restart, 1) == ["held"] and len(made) == 1

    play(script, ONE_COORDINATOR)


def test_snapshots_do_not_wait_for_a_full_store_and_the_next_commit_stores_the_plan(made, monkeypatch):
    async def script(cluster, history):
        def fill_the_disks(*arguments):
            set_full(cluster, True)
            return write(*arguments)

        write = stored_plans.write_sections
        with monkeypatch.context() as patch:
            patch.setattr(stored_plans, "write_sections", fill_the_disks)
            job = start(cluster, history, [SNAPSHOT, SNAPSHOT, Action("save", after_seconds=50), SNAPSHOT, FOR_GOOD])
            assert await outcomes(job, 2) == ["held"] * 2
        await asyncio.sleep(40)
        set_full(cluster, False)
        assert (await outcomes(job, 4))[2:] == ["committed", "held"]
        change_leader(cluster)
        job.kill()
        assert set(await restored(start(cluster, history, [HELD, FOR_GOOD]), history, 30)) == {4}
        assert len(made) == 1

    play(script, ONE_COORDINATOR)


@pytest.mark.parametrize("force", [False, True])
def test_a_plan_is_no_damage_or_orphan_holds_up_no_drain_and_goes_after_a_recovery_and_with_its_run(force):
    async def script(story):
        await story.begin(axes=(0, 0))
        await asyncio.sleep(30)
        assert story.serials_on(*story.cluster.nodes) == {(first := story.auditor.runs["main"].plan.serial), 3 - first}
        assert not await story.problems() and not (await start_verify(story.cluster)).damaged
        story.add_node("spare", "server9")
        await asyncio.sleep(5)
        await story.drain("node0")
        story.kill("node0", *["node1", "node2"] * force)
        story.put_back({})
        story.start("coordinator0")
        await asyncio.sleep(5)
        assert (await story.recover(force=force)).is_done
        story.start(*["node1", "node2"] * force)
        await asyncio.sleep(10)
        await story.finish(story.job(Action("restore"), Action("save"), ranks=2))
        await asyncio.sleep(10)
        run, nodes = story.auditor.runs["main"], [*stories.nodes(1, 2), "spare"]
        assert run.plan.serial != first and story.serials_on(*nodes) == set(rules.live_serials(run))
        await story.call(Remove("main", [each.serial for each in run.checkpoints], False, "run"), Done)
        await asyncio.sleep(10)
        assert not story.serials_on(*nodes)

    stories.tell(script, Shape(domains=3))


def objects_of_plan(story):
    return story.cluster.bucket.under(layout.save(RUN, story.entry.run.plan.serial))


@pytest.mark.parametrize("fault", [None, "missing", "damaged", "foreign", "silent", "never written"])
def test_a_restart_in_a_slow_bucket_gets_the_snapshot_whatever_has_become_of_the_plan(made, monkeypatch, fault):
    async def refuse(*_):
        raise StorageError("The bucket is full.")

    async def script(story):
        bucket = story.cluster.bucket
        bucket.weather = Weather((0.025, 0.025))
        job = story.job(Action("restore"), SNAPSHOT, SNAPSHOT, FOR_GOOD, ranks=3)
        await story.until(lambda: job.outcomes == ["held"] * 6, 30, "two snapshots")
        for name in objects_of_plan(story) if fault in ("missing", "damaged") else ():
            data = bucket.objects.pop(name)
            bucket.objects |= {name: bytes([data[0] ^ 1]) + data[1:]} if fault == "damaged" else {}
        if fault == "foreign":
            monkeypatch.setattr(stored_plans, "PROTOCOL_VERSION", -1)
        if fault == "silent":
            monkeypatch.setattr(stored_plans, "read_manifest", lambda *_: asyncio.sleep(math.inf))
        story.cluster.kill(f"agent@{unpack_seat(story.entry.seat).host}")
        job.kill()
        assert set(await restored(story.job(HELD, FOR_GOOD, ranks=2), story.history, 30)) == {2}
        assert len(made) == (2 if fault else 1)

    if fault == "never written":
        monkeypatch.setattr(stored_plans, "write_sections", refuse)
    tell(script, 3)


def test_a_run_keeps_one_plan_however_many_launches_it_has(made):
    async def script(story):
        for ranks in (2, 3, 2, 3):
            await story.finish(story.job(Action("restore"), Action("save"), ranks=ranks), 60)
        await asyncio.sleep(5)
        run, names = story.entry.run, story.cluster.bucket.under(layout.saves(RUN))
        assert {int(name.split("/")[-2]) for name in names} == {each.serial for each in (*run.checkpoints, run.plan)}
        assert run.plan.digest == made[-1] and len(made) == 4

    tell(script, 3)


def test_removing_a_run_removes_its_plan_though_it_has_no_checkpoint():
    rules.remove_run(run := Run("run", next_serial=2, plan=StoredPlan(b"", 1)), [])
    assert not rules.live_serials(run)
