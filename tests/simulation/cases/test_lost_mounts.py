"""Hosts that have lost their mounts hold a restart up for five minutes, unless all have."""

import asyncio
import errno
import os

import pytest
from open_bugs import beside_a_control, demand

from shardline.objects.folder import Folder
from shardline.runtime import clock
from shardline.runtime.tasks import in_thread
from simulation.cases.test_late_hosts import PATIENT, hold_step_3
from simulation.cases.test_throttled_uploads import refuse_uploads
from simulation.programs import Action
from simulation.serverless.cluster import _Connection
from simulation.serverless.story import tell


@pytest.mark.parametrize(
    ("code", "is_for_all", "step"),
    [(errno.ENOENT, False, 1), (errno.EROFS, False, 1), (errno.EROFS, True, 3), (errno.ENOSPC, False, 3)],
)
def test_only_a_mount_that_others_still_have_is_its_host_s_fault(code, is_for_all, step, monkeypatch, tmp_path):
    error = Folder(str(tmp_path / "gone"))._explain("write to", OSError(code, os.strerror(code)))
    refuse_uploads(monkeypatch, error, is_for_all, step)


def test_what_a_sound_host_adds_to_a_late_try_does_not_begin_the_five_minutes_anew(monkeypatch, tmp_path):
    async def script(story):
        async def put_or_refuse(connection, name, *rest):
            if "/saves/" in name and connection._process.machine in others:
                await asyncio.sleep(5 * (loop.now > 200))  # time for the sound host to upload its mirror too
                raise Folder(str(tmp_path))._explain("write to", OSError(errno.EROFS, os.strerror(errno.EROFS)))
            return await put(connection, name, *rest)

        job, _, others, spare = await hold_step_3(story)
        put, loop = _Connection.put, story.cluster.loop
        monkeypatch.setattr(_Connection, "put", put_or_refuse)
        job.kill()
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        assert not await new.changed.until(lambda: new.is_over, 300)
        story.cluster.memory_losses += [(loop.now, host) for host in others]  # the checker cannot see their mounts
        await story.finish(new, 100)
        assert story.restored(new) == [1]

    tell(script, hosts=4)


@beside_a_control("seconds", 0, 1000, reason="journal/bugs/mounts-that-hang.md")
def test_a_restart_does_not_wait_at_the_door_of_a_leader_whose_mount_hangs(seconds, monkeypatch, tmp_path):
    def failing(call):
        async def call_or_fail(connection, *arguments, **options):
            if connection._process.machine in lost:
                await in_thread(clock.sleep, seconds)  # As in a `Folder`, no cancellation ends this.
                raise Folder(str(tmp_path))._explain("read", OSError(errno.ENOTCONN, os.strerror(errno.ENOTCONN)))
            return await call(connection, *arguments, **options)

        return call_or_fail

    async def script(story):
        job, leader, _, spare = await hold_step_3(story)
        lost.add(leader)
        await asyncio.sleep(5)
        job.kill()
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        demand(await new.changed.until(lambda: new.is_over, 200), "the restart still waits at the door")
        assert story.restored(new) == [3]

    lost = set()
    for name in ("get", "read", "list", "create", "put"):
        monkeypatch.setattr(_Connection, name, failing(getattr(_Connection, name)))
    tell(script, hosts=4)
