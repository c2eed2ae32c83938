"""A call into a mount that hangs must hold up nothing else. These are open bugs.

Each mount wakes only after its check, so no load can make one of these pass.
"""

import asyncio
import os
import threading

import pytest
from open_bugs import beside_a_control, demand

from shardline.admin.client import Admin
from shardline.objects.folder import Folder
from shardline.runtime import tasks
from shardline.runtime.threads import ThreadPool

with_and_without_a_hang = beside_a_control("hangs", False, True, reason="journal/bugs/mounts-that-hang.md")


class Mount:
    def __init__(self, hangs):
        self.is_entered, self.is_awake = threading.Event(), threading.Event()
        self.seconds = 0.2 if hangs else 60
        if not hangs:
            self.is_awake.set()

    def call(self, *_):
        self.is_entered.set()
        self.is_awake.wait()


@pytest.fixture
def mount(hangs, monkeypatch):
    monkeypatch.setattr(Folder, "_look", (mount := Mount(hangs)).call)
    yield mount
    mount.is_awake.set()


async def ends_beside_a_cancelled_read(folder, mount, job):
    reading = asyncio.create_task(Folder(str(folder)).get("name"))
    while not mount.is_entered.is_set():
        await asyncio.sleep(0.001)
    reading.cancel()
    done, _ = await asyncio.wait([task := asyncio.create_task(job(reading))], timeout=mount.seconds)
    mount.is_awake.set()
    await asyncio.wait([reading, task])
    return bool(done)


@with_and_without_a_hang
def test_a_read_that_is_cancelled_ends(tmp_path, mount):
    ending = ends_beside_a_cancelled_read(tmp_path, mount, lambda reading: asyncio.wait([reading]))
    demand(asyncio.run(ending), "it waits for its thread, so a host cannot leave a deposed leader")


@with_and_without_a_hang
def test_a_mount_takes_no_thread_from_the_hashing_of_snapshots(tmp_path, mount, monkeypatch):
    monkeypatch.setattr(tasks, "_threads", ThreadPool(1))
    hashing = ends_beside_a_cancelled_read(tmp_path, mount, lambda _: tasks.in_thread(hash, b"part"))
    demand(asyncio.run(hashing), "the mount has all the threads")


@with_and_without_a_hang
def test_a_verb_heeds_its_timeout_while_it_follows_the_links_of_its_store(tmp_path, mount, monkeypatch):
    def realpath(path, **options):
        return mount.call() or path if str(path) == str(tmp_path) else follow_links(path, **options)

    follow_links = os.path.realpath
    monkeypatch.setattr(os.path, "realpath", realpath)
    (verb := threading.Thread(target=lambda: Admin(str(tmp_path), timeout=0.01))).start()
    verb.join(mount.seconds)
    has_ended = not verb.is_alive()
    mount.is_awake.set()
    verb.join()
    demand(has_ended, "it waits for the mount on the caller's thread")
