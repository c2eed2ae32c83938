"""In a bucket, a read-only launch that finds no leader has a coordinator of its own."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from shardline.errors import LaunchError
from shardline.format.following import Cursor
from shardline.objects.opening import make_store
from shardline.protocol.agent_api import AskToKeep
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from simulation.programs import Action
from simulation.serverless.cluster import FAR_HOSTS, READ_ONLY_HOST
from simulation.serverless.story import RUN, tell
from simulation.worker import Worker

HOLD_STEP_2 = Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999)
HELD, HELD_LATER = Action("restore", is_held=True), Action("restore", 15, is_held=True)


def is_warned(story):
    return any("sees only commits" in text for *_, text in story.cluster.trace)


@pytest.mark.parametrize("job_begins_at", [5, 14.5])
@pytest.mark.parametrize("hosts", [["host0"], ["host2"], ["host2", "host3"]])
def test_a_reader_that_has_joined_before_the_job_gets_its_held_snapshot(hosts, job_begins_at):
    async def script(story):
        await make_store(story.cluster.bucket.client())
        reader = story.job(HELD, HELD_LATER, ranks=len(hosts), hosts=hosts, read_only=True)
        await asyncio.sleep(job_begins_at)
        story.job(*HOLD_STEP_2, ranks=2, hosts=["host0", "host1"])
        await story.finish(reader, 20)
        assert story.restored(reader) == [None] * len(hosts) + [2] * len(hosts) and not is_warned(story)

    tell(script, hosts=4)


def test_it_waits_for_that_job_s_rescue():
    async def script(story):
        await make_store(story.cluster.bucket.client())
        reader = story.job(Action("restore"), Action("restore", 15), hosts=["host2"], read_only=True)
        await asyncio.sleep(5)
        job = story.job(*HOLD_STEP_2, ranks=2, hosts=["host0", "host1"])
        await asyncio.sleep(9)
        story.cluster.slow_mounts |= {"host0": 1, "host1": 1}
        job.kill()
        await story.finish(reader, 120)
        assert story.restored(reader) == [None, 2]

    tell(script, hosts=3)


@pytest.mark.parametrize("hosts", [FAR_HOSTS, [READ_ONLY_HOST], ["host2", "host3"], ["host3", "host2"]])
def test_one_that_cannot_join_the_job_s_coordinator_raises_at_its_timeout(hosts):
    async def script(story):
        await make_store(story.cluster.bucket.client())
        story.cluster.network.cuts.append(({"host3"}, {"host0", "host1"}))
        reader = story.job(HELD, HELD_LATER, ranks=len(hosts), hosts=hosts, read_only=True, timeout=120)
        await asyncio.sleep(5)
        assert not is_warned(story)
        story.job(*HOLD_STEP_2[:2], *[Action("snapshot", 5)] * 30, ranks=2, hosts=["host0", "host1"])
        await asyncio.sleep(125)
        assert not reader.errors
        if hosts[0] == "host2":  # one rank has reached it, and the job has committed for that rank
            assert story.restored(reader)[2] == story.restored(reader)[3] == story.steps()[-1] > 2
            return
        await story.until(lambda: reader.errors, 15, "the error")
        assert not any(story.restored(reader)) and "may hold a snapshot" in str(reader.errors)

    tell(script, hosts=4)


@pytest.mark.parametrize("host", [READ_ONLY_HOST, "host1"], ids=["read-only key", "full for a moment"])
def test_a_reader_that_could_not_write_outlasts_its_agent(host):
    async def script(story):
        await story.commit(hosts=["host0"])
        await asyncio.sleep(5)
        story.cluster.quota_objects = 1
        reader = story.job(Action("restore"), Action("restore", 15), hosts=[host], read_only=True)
        await story.until(lambda: story.restored(reader) == [1], 10, "the first restore")
        story.cluster.quota_objects = None
        story.cluster.kill(f"agent@{host}")
        await story.commit(hosts=["host0"])
        await story.finish(reader)
        assert story.restored(reader) == [1, 2]

    tell(script)


@pytest.mark.parametrize("has_room_again", [False, True])
def test_readers_that_shared_a_private_coordinator_all_outlast_their_agent(has_room_again):
    """Their epochs are beyond those that the stored record has issued."""

    async def script(story):
        await story.commit(hosts=["host0"])
        await asyncio.sleep(5)
        story.cluster.quota_objects, readers = 1, []
        for _ in range(3):
            readers.append(story.job(Action("restore"), Action("restore", 15), hosts=["host1"], read_only=True))
            await story.until(lambda: story.restored(readers[-1]) == [1], 10, "the first restore")
        story.cluster.quota_objects = None if has_room_again else 1
        story.cluster.kill("agent@host1")
        for reader in readers:
            await story.finish(reader)
            assert story.restored(reader) == [1, 1]

    tell(script)


def test_a_reader_that_joined_on_full_storage_can_keep_a_step_once_there_is_room():
    async def script(story):
        async def read_and_keep():
            worker = Worker(story.cluster, process, LaunchId(RUN, "evaluator"), LaunchMember(1, 0, 1, True), 60)
            await worker.join()
            assert await worker.restore(story.model.state(0, 0, 1, 0), None, False) == 1
            story.cluster.quota_objects = None
            await worker.change(lambda call: AskToKeep(call, step=1))

        await story.commit(hosts=["host0"])
        await asyncio.sleep(5)
        story.cluster.quota_objects = 1
        await (process := story.cluster.new_process("evaluator", "host1")).spawn(read_and_keep())
        assert story.entry.run.kept_steps == [1]

    tell(script)


@beside_a_control("ranks", 1, 2, reason="The ranks can agree on a step only through the record.")
def test_an_open_reader_restores_once_the_storage_has_filled(ranks):
    async def script(story):
        await story.commit(hosts=["host0"])
        reader = story.job(Action("restore"), Action("restore older", 15, step=1), ranks=ranks, read_only=True)
        await story.until(lambda: story.restored(reader) == [1] * ranks, 10, "the first restore")
        await asyncio.sleep(5)
        story.cluster.quota_objects = 1
        assert await reader.changed.until(lambda: reader.is_over, 700)
        demand(story.restored(reader) == [1, 1] * ranks, f"the reader ends with {reader.errors}")

    tell(script)


def test_a_follower_that_cannot_write_does_not_carry_its_place_into_a_new_run_of_that_name():
    async def script(story):
        await story.commit(2, hosts=["host0"])
        process, state = story.cluster.new_process("follower", READ_ONLY_HOST), story.model.state(0, 0, 1, 0)

        async def read_first():
            worker = Worker(story.cluster, process, LaunchId(RUN, "follower"), LaunchMember(1, 0, 1, True), 60)
            await worker.join()
            return worker, (await worker.follow(state, Cursor(1))).checkpoint

        worker, read = await process.spawn(read_first())
        await asyncio.sleep(30)
        await story.remove_run(by_hand=True)
        await story.commit(3, hosts=["host0"])
        with pytest.raises(LaunchError, match="forgotten"):
            await process.spawn(worker.follow(state, Cursor(1, read.number, read.step)))

    tell(script)
