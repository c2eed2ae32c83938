"""An agent deletes a part only on proof, takes only what it can commit, and calls no disk empty on a guess."""

import asyncio
import errno
import os

import pytest

from shardline.agent.save import files
from shardline.agent.server import Agent
from shardline.errors import AuthenticationError
from shardline.hosting.seats import unpack_seat
from shardline.limits import SNAPSHOT_KEPT_SECONDS
from simulation.cases.test_outages import step_of
from simulation.cases.test_refused_writes import refusals  # noqa: F401
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cases.test_stand_ins import ANOTHER_STORE
from simulation.cluster import Shape
from simulation.host_folders import _Folder, _LocalFolder
from simulation.local_disks import complete_steps, kill_all, start_on
from simulation.programs import Action, Model, Program
from simulation.scenario import play
from simulation.serverless.cluster import READ_ONLY_HOST
from simulation.serverless.story import RUN, tell
from simulation.snapshot_checks import launches_on

SAVE, SNAPSHOT, RESTORE = Action("save"), Action("snapshot"), Action("restore")
WITH_DISKS = Shape(domains=3, hosts=2, has_local_disks=True)


@pytest.fixture
def agents_of_jobs(monkeypatch):
    """The simulator's are service agents."""
    run = Agent.run
    monkeypatch.setattr(Agent, "run", lambda agent, listener, idle, stays: run(agent, listener, 9999, False))


async def hold_step_2(story):
    job = story.job(SAVE, SNAPSHOT, FOR_GOOD, hosts=["host0"])
    await story.until(lambda: complete_steps(story.cluster, job, ["host0"]) == {2}, 20, "the write")
    await asyncio.sleep(1)
    return job


async def require_step_2(story, host="host0", seconds=40):
    await story.finish(new := story.job(RESTORE, hosts=[host]), seconds)
    assert story.restored(new) == [2]


@pytest.mark.parametrize("has_the_run", [False, True])
def test_another_store_at_the_address_neither_deletes_nor_keeps_the_parts(has_the_run):
    async def script(story):
        await story.commit()
        bucket, early = story.cluster.bucket, dict(story.cluster.bucket.objects)
        job = story.job(RESTORE, SNAPSHOT, FOR_GOOD, hosts=["host0"])
        await story.until(lambda: complete_steps(story.cluster, job, ["host0"]) == {2}, 20, "the write")
        kill_all(story.cluster, story.cluster.hosts)
        real, bucket.objects = bucket.objects, (early if has_the_run else {}) | ANOTHER_STORE
        story.cluster.agent("host0")
        await asyncio.sleep(10)
        assert complete_steps(story.cluster, job, ["host0"]) == {2} and not launches_on(story.cluster, "host0")
        bucket.objects = real
        await story.until(lambda: 2 in story.steps(), 60, "the rescue")

    tell(script, has_local_disks=True)


def test_another_store_s_parts_keep_no_agent_from_exiting(monkeypatch):
    async def script(story):
        job = story.job(SAVE, SNAPSHOT, FOR_GOOD, hosts=["host0"])
        await story.until(lambda: story.cluster.host_folders.files("memory/*/part-*/description"), 20, "the files")
        monkeypatch.setattr(Agent, "run", lambda agent, *_, run=Agent.run, **__: run(agent, None, 100, False))
        job.kill()
        story.cluster.kill("agent@host0")
        story.cluster.bucket.objects = dict(ANOTHER_STORE)
        process, _ = story.cluster.agent("host0")
        story.cluster.told_to_stop.add(process)
        await story.until(lambda: not process.is_alive, 150, "the exit")
        assert story.cluster.host_folders.files("memory/*/part-*/description")

    tell(script, keeps_files=True)


@pytest.mark.parametrize("neighbour", ["a reader that may not write", "another run's job"])
def test_a_neighbour_on_the_disk_leaves_the_parts_to_the_restart(agents_of_jobs, neighbour):
    async def script(story):
        cluster, host = story.cluster, READ_ONLY_HOST if "reader" in neighbour else "host1"
        cluster.host_folders.disks[host] = "host0"
        await hold_step_2(story)
        if "reader" in neighbour:
            story.job(Action("restore"), Action("restore", 9999), hosts=[host], read_only=True)
        else:
            start_on(cluster, story.history, Model("other"), [host], Program([RESTORE, FOR_GOOD], 1))
        await asyncio.sleep(5)
        kill_all(cluster, ["host0"])
        await asyncio.sleep(5)
        assert len(launches_on(cluster, host)) == 1 and story.steps() == [1]
        await require_step_2(story)

    tell(script, has_local_disks=True)


def test_another_run_s_job_removes_the_parts_that_a_later_job_has_made_void(agents_of_jobs):
    async def script(story):
        job = await hold_step_2(story)
        kill_all(story.cluster, ["host0"])
        await story.commit(hosts=["host1"], seconds=120)
        start_on(story.cluster, story.history, Model("other"), ["host0"], Program([RESTORE, FOR_GOOD], 1))
        await story.until(lambda: not complete_steps(story.cluster, job, ["host0"]), 20, "the removal")

    tell(script, has_local_disks=True)


@pytest.mark.parametrize("obstacle", ["workers linger", "a description is unreadable", "bytes are unreadable"])
def test_a_restart_waits_for_parts_that_the_search_has_passed_over(obstacle, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    async def script(cluster, history):
        await outcomes(start(cluster, history, [SAVE, SNAPSHOT, FOR_GOOD]), 2)
        await asyncio.sleep(1)
        kill_all(cluster, cluster.hosts)
        with monkeypatch.context() as patch:
            if obstacle == "workers linger":
                patch.setattr(_LocalFolder, "is_alive", lambda *_: True)
            else:
                patch.setattr(files, "open_part" if "bytes" in obstacle else "standing_in", fail)
            new = start_on(cluster, history, MODEL, cluster.hosts, Program([RESTORE], 2))
            assert not await new.changed.until(lambda: new.is_over, 30)
        assert await step_of(new, history, 10) == 2

    play(script, WITH_DISKS)


@pytest.mark.parametrize("harm", ["the mirrors' inodes are bad", "it is read-only", "its group may write"])
def test_a_disk_gives_what_can_be_read_of_it(harm, monkeypatch):
    def open_or_fail(path, flags, *rest, real=os.open):
        if harm == "it is read-only" and flags & (os.O_RDWR | os.O_WRONLY) and "/local/" in str(path):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        if "inodes" in harm and any(each in str(path) for each in mirrors):
            raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG))
        return real(path, flags, *rest)

    async def script(cluster, history):
        await outcomes(start(cluster, history, [SAVE, SNAPSHOT, FOR_GOOD]), 2)
        await asyncio.sleep(1)
        kill_all(cluster, cluster.hosts)
        parts = [each.parent for each in cluster.host_folders.files("local/*/part-*/description")]
        mirrors.extend(each.name for each in parts if files.standing_in(each).is_mirror)
        for host in cluster.hosts if "group" in harm else ():
            cluster.host_folders.local(host).chmod(0o2770)
        with monkeypatch.context() as patch:
            patch.setattr(os, "open", open_or_fail)
            new = start_on(cluster, history, MODEL, cluster.hosts, Program([RESTORE], 2))
            assert await step_of(new, history, 20) == 2

    mirrors = []
    play(script, WITH_DISKS)


def test_a_spill_folder_that_hangs_stops_no_snapshot(monkeypatch):
    async def script(cluster, history):
        def hang(folder, real=_Folder._is_ours):
            is_off_the_loop.append(bool(cluster.loop.thread))
            if cluster.loop.thread:
                cluster.processes[f"agent@{folder.path.name}"].sleep(100)
            return real(folder)

        job = start(cluster, history, [SAVE, *[Action("snapshot", 1)] * 10, FOR_GOOD])
        await outcomes(job, 2)
        with monkeypatch.context() as patch:
            patch.setattr(_Folder, "_is_ours", hang)
            assert (await outcomes(job, 11))[1:] == ["held"] * 10
        assert set(is_off_the_loop) == {True}

    is_off_the_loop = []
    play(script, Shape(domains=3, hosts=2))


def test_an_agent_whose_key_is_refused_leaves_the_snapshot_on_the_disk_for_a_late_restart(refusals):  # noqa: F811
    async def script(story):
        job = story.job(SAVE, SNAPSHOT, FOR_GOOD, ranks=2)
        await story.until(lambda: job.outcomes.count("held") == 2, 20, "the snapshot")
        (host,) = set(story.cluster.hosts) - {leader := unpack_seat(story.entry.seat).host}
        refusals[host] = AuthenticationError("The key has expired.")
        story.cluster.power_off(leader)
        job.kill()
        await story.until(lambda: not launches_on(story.cluster, host), SNAPSHOT_KEPT_SECONDS + 300, "its end")
        refusals.clear()
        await require_step_2(story, host, 90)  # It waits a minute for the lost host.

    tell(script)


def test_a_service_that_is_refused_for_its_wrong_clock_commits_the_parts_once_that_is_right(refusals):  # noqa: F811
    async def script(story):
        job = await hold_step_2(story)
        story.cluster.power_off("host0")
        refusals["host0"] = AuthenticationError("RequestTimeTooSkewed")
        story.cluster.power_on("host0")
        story.cluster.agent("host0")
        await story.until(lambda: launches_on(story.cluster, "host0"), 5, "the search")
        await story.until(lambda: not launches_on(story.cluster, "host0"), 2 * SNAPSHOT_KEPT_SECONDS, "its end")
        assert complete_steps(story.cluster, job, ["host0"]) == {2}
        refusals.clear()
        await story.until(lambda: 2 in story.steps(), 120, "the rescue")

    tell(script, has_local_disks=True)


def test_a_job_on_a_copy_of_the_bucket_takes_no_snapshot_away(refusals):  # noqa: F811
    """The copy's life comes first, and the real bucket is then put back as it was."""

    async def script(story):
        cluster = story.cluster
        job = story.job(RESTORE, SAVE, SNAPSHOT, FOR_GOOD, ranks=2, hosts=(old := ["host0", "host1"]))
        await story.until(lambda: job.outcomes.count("held") == 2, 20, "the snapshot")
        refusals.update(dict.fromkeys(old, AuthenticationError("The key has expired.")))
        job.kill()
        await asyncio.sleep(5)
        backup = story.auditor.back_up(RUN)
        await require_step_2(story, "host2")
        await asyncio.sleep(20)
        cluster.power_off("host2")
        story.put_back(backup)
        await require_step_2(story, "host3")

    tell(script, hosts=4)
