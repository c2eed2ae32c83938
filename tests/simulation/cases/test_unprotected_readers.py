"""Readers whose step or launch could be taken from them."""

import asyncio

import pytest

from shardline.format.following import Cursor
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from simulation.cases.test_from_memory import HELD, restored, start, upload_seconds  # noqa: F401 (a fixture)
from simulation.cases.test_outages import change_leader, flush
from simulation.cases.test_slow_hosts import newest
from simulation.cases.test_snapshots import outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play
from simulation.serverless.cluster import READ_ONLY_HOST
from simulation.serverless.story import RUN, tell
from simulation.worker import Worker


@pytest.mark.parametrize("first", ["save", "snapshot"])
@pytest.mark.parametrize("delay", [0, 0.5])
@pytest.mark.usefixtures("upload_seconds")
def test_a_reader_that_is_slower_than_a_step_gets_a_step_as_new_as_the_held_one(delay, first):
    """An older snapshot is being committed meanwhile, so the job has no arena to spare."""

    async def script(cluster, history):
        actions = [Action(first), *[Action("snapshot", 0.5)] * 200]
        await outcomes(job := start(cluster, history, ["host0", "host1"], actions, commit_every=2), 8)
        cluster.network.delays["host2"] = delay
        held = newest(history, job, "held")
        (step,) = await restored(reader := start(cluster, history, ["host2"], [HELD], read_only=True), history, 120)
        assert not reader.errors
        assert step and step >= held

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("rounds", [1, 2])
@pytest.mark.parametrize("meanwhile", ["nothing", "the job dies", "the leader changes"])
def test_nor_does_it_go_back_whatever_happens_while_it_waits(upload_seconds, monkeypatch, meanwhile, rounds):  # noqa: F811
    """The job commits once for the reader's sake, which is slower than a step and so loses every round."""

    async def script(cluster, history):
        job = start(cluster, history, ["host0", "host1"], [Action("save"), *[Action("snapshot", 0.5)] * 200])
        await outcomes(job, 2)
        flush(cluster)
        await outcomes(job, 6)
        cluster.network.delays["host2"] = 0.5
        held, reader = newest(history, job, "held"), start(cluster, history, ["host2"], [HELD], read_only=True)
        await asyncio.sleep(12)
        if meanwhile != "nothing":
            job.kill() if meanwhile == "the job dies" else change_leader(cluster)
        assert (await restored(reader, history, 80))[0] >= held
        await asyncio.sleep(25)  # it may read from the holders while they upload
        assert meanwhile != "nothing" or len(history.commits) == 3

    upload_seconds[0] = 20
    monkeypatch.setattr("shardline.coordinator.launch.restores._ROUNDS_MAX", rounds)
    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("host", ["host1", READ_ONLY_HOST])
def test_a_follower_outlasts_its_agent(host):
    async def script(story):
        async def read_first():
            worker = Worker(story.cluster, process, LaunchId(RUN, "follower"), LaunchMember(1, 0, 1, True), 120)
            await worker.join()
            return worker, (await worker.follow(state, Cursor(1))).checkpoint

        await story.commit(hosts=["host0"])
        process, state = story.cluster.new_process("follower", host), story.model.state(0, 0, 1, 0)
        worker, read = await process.spawn(read_first())
        story.cluster.kill(f"agent@{host}")
        await story.commit(hosts=["host0"])
        pin = await process.spawn(worker.follow(state, Cursor(1, read.number, read.step)))
        assert pin.checkpoint.step == 2

    tell(script)
