"""In a bucket, a coordinator that is paused is given as long as a store with servers would give its launch."""

import asyncio
import contextlib

import pytest

from shardline.coordinator.run.roll_call import silent_in
from shardline.errors import RefusedError
from simulation.programs import Action
from simulation.serverless.cluster import FAR_HOSTS, NEAR_DESK
from simulation.serverless.faults import next_request
from simulation.serverless.story import tell

HOLD_STEP_2 = Action("save"), Action("snapshot"), Action("save", 9999)
JOB_HOSTS = ["host0", "host1"]


def pause(story, hosts, seconds):
    for process in story.processes_on(*hosts):
        process.pause()
        asyncio.get_running_loop().call_later(seconds, process.resume)


def is_warned(story):
    return any("sees only commits" in text for *_, text in story.cluster.trace)


def test_rm_spares_the_run_of_a_paused_job():
    async def script(story):
        job = story.job(Action("save"), Action("save", 10))
        await asyncio.sleep(5)
        pause(story, JOB_HOSTS, 50)
        with pytest.raises(RefusedError, match="is being written"):
            await story.remove_run()
        assert await story.finish(job) == ["committed"] * 2

    tell(script)


@pytest.mark.parametrize("has_leader", [False, True])
@pytest.mark.parametrize("seconds", [500, 9999])
def test_rm_spares_a_paused_reader_s_step_for_as_long_as_a_pin_lasts(has_leader, seconds):
    async def script(story):
        await story.commit()
        if has_leader:
            story.job(Action("restore", 9999), read_only=True)
        reader = story.job(Action("restore"), hosts=FAR_HOSTS[:1], read_only=True, timeout=900)
        assert await next_request(story.cluster, "read", "/saves/", 30)
        pause(story, FAR_HOSTS, seconds)
        paused_at = story.cluster.loop.now
        with contextlib.suppress(RefusedError):  # a reader that wakes may finish before `rm` looks again
            await story.remove_run(desk=NEAR_DESK)
        assert story.cluster.loop.now - paused_at >= min(seconds, 600)
        if seconds < 600:
            await story.finish(reader)
            assert story.restored(reader) == [1]
        else:
            assert not story.steps()

    tell(script)


@pytest.mark.parametrize("host", ["host2", FAR_HOSTS[0]])
def test_a_reader_waits_for_the_rescue_of_hosts_that_are_paused(host):
    async def script(story):
        job = story.job(*HOLD_STEP_2, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        pause(story, JOB_HOSTS, 45)
        job.kill()
        await story.finish(reader := story.job(Action("restore"), hosts=[host], read_only=True, timeout=120), 90)
        assert story.restored(reader) == [2] and not is_warned(story)

    tell(script, hosts=3)


def test_only_the_first_reader_waits_for_hosts_that_are_lost_and_it_warns():
    async def script(story):
        story.job(*HOLD_STEP_2, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        for host in JOB_HOSTS:
            story.cluster.power_off(host)
        for seconds in 90, 25:
            reader = story.job(Action("restore"), hosts=["host2"], read_only=True, timeout=120)
            await story.finish(reader, seconds)
            assert story.restored(reader) == [1] and is_warned(story)

    tell(script, hosts=3)


@pytest.mark.parametrize("timeout", [30, 60])
def test_a_reader_with_a_short_timeout_gets_the_commit_and_gives_nobody_up(timeout):
    async def script(story):
        story.job(*HOLD_STEP_2, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        for host in JOB_HOSTS:
            story.cluster.power_off(host)
        await story.finish(reader := story.job(Action("restore"), hosts=["host2"], read_only=True, timeout=timeout), 90)
        assert story.restored(reader) == [1] and is_warned(story)
        assert story.entry.leader not in silent_in(story.entry)

    tell(script, hosts=3)


def test_a_reader_with_a_short_timeout_waits_for_a_lost_job_only_once():
    async def script(story):
        story.job(*HOLD_STEP_2, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        for host in JOB_HOSTS:
            story.cluster.power_off(host)
        reader = story.job(*[Action("restore")] * 4, hosts=["host2"], read_only=True, timeout=40)
        await story.until(lambda: 1 in story.restored(reader), 60, "the first restore")
        for count in (2, 3, 4):  # each tries the lost host, but must not take half of the timeout
            await story.until(lambda count=count: story.restored(reader).count(1) >= count, 15, "a later restore")
        assert story.restored(reader) == [1] * 4 and is_warned(story)
        assert story.entry.leader not in silent_in(story.entry)

    tell(script, hosts=3)
