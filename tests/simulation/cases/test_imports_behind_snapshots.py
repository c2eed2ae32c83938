"""An import ends a later snapshot only if the user has asked for that."""

import asyncio
import contextlib
import sys

import numpy as np
import pytest

from shardline.admin.router import Router
from shardline.admin.transfer import importing as verb
from shardline.admin.transfer.importing import Importer, Incoming
from shardline.agent.save.upload import Uploader
from shardline.errors import RefusedError
from shardline.objects.patient import Patient
from shardline.protocol.coordinator_api import GetUploadAssignment
from shardline.rpc.agentless import AgentlessLaunch
from shardline.rpc.client import Client, LeaderClient
from shardline.worker.state import FlatState
from simulation.cases.test_outages import change_leader, cut_off, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import TOKEN, Shape
from simulation.history import Launch, SaveCall
from simulation.network import Pipe
from simulation.programs import Action
from simulation.serverless import story as on_a_bucket
from simulation.serverless.cluster import FAR_DESK, NEAR_DESK
from simulation.stories import MODEL, tell

SHAPE = Shape(domains=3, hosts=3)


async def import_step(story, leader, step, overwrite=False):
    """Return the reason for a refusal. The history gets no outcome, as if the command was interrupted."""
    cluster, history = story.cluster, story.history
    history.launches.append(launch := Launch(MODEL.run, "import", 1, overwrite, sys.maxsize, cluster.loop.now))
    (version := history.version(launch, 0, step)).calls.append(SaveCall(0, cluster.loop.now))
    flat = FlatState(MODEL.state(0, 0, 1, version.number))
    importer = Importer([Incoming(flat.boxes[0], [np.asarray(flat.arrays[0]).tobytes()].copy)])
    try:
        await importer.run(leader, MODEL.run, step, lambda _: None, overwrite)
    except RefusedError as error:
        return str(error)
    return ""


def begin_import(story, step, overwrite=False):
    async def command():
        return await import_step(story, LeaderClient(Client(TOKEN), story.cluster.store, patience=30), step, overwrite)

    return story.cluster.new_process(f"import{story.cluster.loop.now}", "desk").spawn(command())


async def hold(story, steps, *then):
    story.start(*story.servers)
    job = story.job(*[Action("snapshot")] * steps, *then, FOR_GOOD, ranks=3)
    assert await outcomes(job, steps) == ["held"] * steps
    return job


async def resumed_step(story, job):
    job.kill()
    return await step_of(restart(story.cluster, story.history), story.history, 30)


def test_an_import_below_a_held_snapshot_is_refused_and_the_job_goes_on():
    async def script(story):
        job = await hold(story, 2, Action("snapshot", 5))
        assert "has reached step 2 in a snapshot" in await begin_import(story, 1)
        assert await outcomes(job, 3) == ["held"] * 3
        assert await resumed_step(story, job) == 3

    tell(script, SHAPE)


@pytest.mark.parametrize(("step", "overwrite"), [(1, True), (9, False)])
def test_an_import_that_overwrites_or_is_further_on_takes_the_run_over(step, overwrite):
    async def script(story):
        job = await hold(story, 2)
        assert not await asyncio.wait_for(begin_import(story, step, overwrite), 3)
        assert await resumed_step(story, job) == step

    tell(script, SHAPE)


@pytest.mark.parametrize("unheard", [0, 2, 3])
def test_an_import_spares_a_later_snapshot_that_was_held_during_its_fence(monkeypatch, unheard):
    async def script(story):
        async def upload_to_a_new_leader(*arguments):
            monkeypatch.undo()
            segments = await Importer._upload(*arguments)
            cut_off(story.cluster, story.cluster.hosts[:unheard])
            change_leader(story.cluster)
            return segments

        job = await hold(story, 3)
        monkeypatch.setattr(
            verb, "_require_no_later_snapshot", lambda *_: asyncio.sleep(0)
        )  # only until the fence stands
        monkeypatch.setattr(Importer, "_upload", upload_to_a_new_leader)
        importing = begin_import(story, 1)
        await asyncio.sleep(30)
        heal(story.cluster)
        assert "has reached step 3" in await importing
        assert await resumed_step(story, job) == 3

    tell(script, SHAPE)


def test_an_import_waits_only_a_minute_for_hosts_that_are_gone():
    async def script(story):
        await hold(story, 2)
        for host in story.cluster.hosts:
            story.cluster.power_off(host)
        change_leader(story.cluster)
        assert "add --overwrite if they are gone" in await asyncio.wait_for(begin_import(story, 9), 70)
        assert await story.steps() == []
        assert not await asyncio.wait_for(begin_import(story, 9, overwrite=True), 3)
        assert await story.steps() == [9]

    tell(script, SHAPE)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_an_import_does_not_wait_a_minute_for_the_lost_hosts_of_an_unmirrored_job(has_new_leader):
    async def script(story):
        story.start(*story.servers)
        job = story.job(Action("snapshot"), FOR_GOOD, ranks=3, mirror=False)
        assert await outcomes(job, 1) == ["staged"]
        for host in story.cluster.hosts:
            story.cluster.power_off(host)
        if has_new_leader:
            change_leader(story.cluster)
        importing = begin_import(story, 9)
        await asyncio.sleep(45)
        in_time.append(importing.done())
        await asyncio.wait_for(importing, 20)

    in_time = []
    tell(script, SHAPE)
    assert all(in_time), "The import still waited after 45 s."


@pytest.mark.parametrize("seconds", [30, 90])
def test_an_import_ends_no_later_snapshot_of_hosts_that_a_new_leader_has_not_heard(seconds):
    async def script(story):
        job = await hold(story, 2)
        cut_off(story.cluster, story.cluster.hosts)
        job.kill()
        change_leader(story.cluster)
        importing = begin_import(story, 1)
        await asyncio.sleep(seconds)
        heal(story.cluster)
        assert await importing, "an import of step 1 has ended the held step 2"

    tell(script, SHAPE)


@pytest.mark.parametrize("step", [9, 1])
def test_an_import_into_a_bucket_ends_no_later_snapshot(step):
    async def script(story):
        job = story.job(*[Action("snapshot")] * 2, FOR_GOOD, ranks=2)
        assert await outcomes(job, 2) == ["held"] * 2
        refusal = await story.operator.run(lambda router: import_step(story, router, step), NEAR_DESK)
        assert bool(refusal) == (step < 2), f"an import of step {step} beside a held step 2 gave {refusal!r}"

    on_a_bucket.tell(script)


def test_nor_does_it_end_one_that_the_job_has_taken_since_the_import_began(monkeypatch):
    async def script(story):
        @contextlib.asynccontextmanager
        async def join_late(launch):
            assert await outcomes(job, 3) == ["held"] * 3
            async with joined(launch):
                yield

        job = story.job(Action("snapshot"), Action("snapshot", 5), Action("snapshot"), FOR_GOOD, ranks=2)
        await outcomes(job, 1)
        monkeypatch.setattr(AgentlessLaunch, "joined", join_late)
        with monkeypatch.context() as stalled:
            stalled.setattr(Uploader, "upload", upload_slowly)
            refusal = await story.operator.run(lambda router: import_step(story, router, 2), NEAR_DESK)
        assert "has reached step 3 in a snapshot" in refusal
        await story.until(lambda: story.steps() == [3], 60, "the snapshot's commit")

    async def upload_slowly(*arguments):
        await asyncio.sleep(20)
        return await upload(*arguments)

    joined, upload = AgentlessLaunch.joined, Uploader.upload
    on_a_bucket.tell(script)


def test_nor_does_it_end_one_whose_leader_it_cannot_reach():
    async def script(story):
        job = story.job(Action("snapshot"), Action("snapshot"), Action("snapshot", 90), FOR_GOOD, ranks=2)
        assert await outcomes(job, 2) == ["held"] * 2
        assert "do not answer" in await story.operator.run(lambda router: import_step(story, router, 1), FAR_DESK)
        assert await outcomes(job, 3) == ["held"] * 3

    on_a_bucket.tell(script)


def test_the_checker_sees_an_import_end_a_later_snapshot(monkeypatch):
    async def script(story):
        job = await hold(story, 3)
        await begin_import(story, 1)
        await resumed_step(story, job)

    monkeypatch.setattr(verb, "_require_no_later_snapshot", lambda *_: asyncio.sleep(0))
    with pytest.raises(AssertionError, match="fifth promise"):
        tell(script, SHAPE)


def test_an_import_of_a_held_snapshot_s_own_step_is_refused():
    async def script(story):
        job = await hold(story, 2)
        assert "has reached step 2 in a snapshot" in await begin_import(story, 2)
        assert await resumed_step(story, job) == 2

    tell(script, SHAPE)


@pytest.mark.parametrize("step", [0, 1])
def test_an_import_does_not_end_a_dead_job_s_save_that_is_being_uploaded(monkeypatch, step):
    async def script(story):
        async def slowly(pipe, into, on_arrival):
            if pipe.there.startswith("host"):
                await is_fast.wait()
            await read_payload(pipe, into, on_arrival)

        read_payload, is_fast = Pipe._read_payload, asyncio.Event()
        monkeypatch.setattr(Pipe, "_read_payload", slowly)
        story.start(*story.servers)
        job = story.job(Action("save"), FOR_GOOD, ranks=3)
        await story.until_sent(lambda _, message: isinstance(message, GetUploadAssignment), job.kill)
        assert "has reached step 1 in a save" in await begin_import(story, step)
        is_fast.set()
        assert await resumed_step(story, job) == 1

    tell(script, SHAPE)


@pytest.mark.parametrize("seconds", [3, 30])
def test_nor_does_it_end_one_of_which_the_leader_has_not_heard(seconds):
    async def script(story):
        story.start(*story.servers)
        await outcomes(job := story.job(Action("save"), Action("save", 2), FOR_GOOD, ranks=3), 1)
        cut_off(story.cluster, story.cluster.hosts)
        await asyncio.sleep(3)
        job.kill()
        importing = begin_import(story, 2)
        await asyncio.sleep(seconds)
        heal(story.cluster)
        assert await importing, "the import was not refused"
        await asyncio.sleep(20)
        assert story.history.commits[-1][:2] == (job.launch, job._ranks[0].last_call.attempt)

    tell(script, SHAPE)


@pytest.mark.parametrize("desk", [NEAR_DESK, FAR_DESK])
def test_an_import_takes_over_from_a_job_that_only_saves_if_it_can_ask_that_job(desk):
    async def script(story):
        await outcomes(story.job(Action("save"), FOR_GOOD, ranks=2), 1)
        refusal = await story.operator.run(lambda router: import_step(story, router, 9), desk)
        assert ("do not answer" in refusal) == (desk == FAR_DESK)
        assert story.steps() == ([1] if refusal else [1, 9])

    on_a_bucket.tell(script)


def test_an_import_that_was_killed_does_not_hold_up_the_next(monkeypatch):
    async def script(story):
        await story.commit()
        with monkeypatch.context() as stuck:
            stuck.setattr(Importer, "_upload", lambda *_: asyncio.Event().wait())
            router = Router(Patient(story.cluster.bucket.client()), 120)
            (first := story.cluster.new_process("import", NEAR_DESK)).spawn(import_step(story, router, 8))
            await story.until(lambda: story.entry.run.launches[-1].open, 10, "the first import")
        first.kill()
        assert not await story.operator.run(lambda router: import_step(story, router, 9), NEAR_DESK)

    on_a_bucket.tell(script)
