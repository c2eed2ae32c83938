"""A snapshot that rests on a memory folder is called held only if it is there, and is committed before a stop."""

import asyncio
import shutil

import pytest

from shardline.agent.save.upload import Uploader
from simulation.cases.test_epilog import kill_all
from simulation.cases.test_from_memory import start
from simulation.cases.test_outages import cut_off, hold_step_2, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play

ONE_HOST = Shape(domains=3, hosts=1, keeps_files=True)
FOUR_AND_FOUR = [*[Action("snapshot")] * 4, Action("snapshot", 5), *[Action("snapshot")] * 3, FOR_GOOD]


def test_an_agent_that_has_only_found_its_parts_commits_them_before_it_stops():
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        cut_off(cluster, cluster.hosts)
        kill_all(cluster, job)
        for host in cluster.hosts:
            cluster.agent(host)
        await asyncio.sleep(3)
        agents = [cluster.stop_agent(host) for host in cluster.hosts]
        await asyncio.sleep(5)
        assert all(each.is_alive for each in agents)
        heal(cluster)
        await asyncio.sleep(20)
        assert not any(each.is_alive for each in agents)
        assert history.commits[-1].attempt.step == 2

    play(script, Shape(domains=3, hosts=2, keeps_files=True))


@pytest.mark.parametrize("agent_dies", [False, True])
def test_a_snapshot_that_the_folder_does_not_take_is_staged_and_the_held_one_stays(agent_dies):
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, cluster.hosts, FOUR_AND_FOUR), 4)
        (folder := cluster.host_folders.path("memory", "host0")).chmod(0o777)
        assert await outcomes(job, 8) == ["held"] * 4 + ["staged"] * 4
        kill_all(cluster, job) if agent_dies else job.kill()
        folder.chmod(0o700)
        assert await step_of(restart(cluster, history), history, 60) == (4 if agent_dies else 8)

    play(script, ONE_HOST)


def test_snapshots_outlive_their_agent_again_after_the_folder_has_been_deleted():
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, cluster.hosts, FOUR_AND_FOUR), 4)
        shutil.rmtree(cluster.host_folders.path("memory", "host0"))
        assert await outcomes(job, 8) == ["held"] * 8
        kill_all(cluster, job)
        assert await step_of(restart(cluster, history), history, 60) == 8

    play(script, ONE_HOST)


def test_a_folder_that_takes_no_snapshot_leaves_an_arena_for_saves(monkeypatch):
    async def seal_slowly(*arguments):
        await asyncio.sleep(0.3)
        return await seal(*arguments)

    async def script(cluster, history):
        both = [Action("snapshot", 1, waits=False), Action("save")]
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 5), *both, FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions), 2)
        cluster.host_folders.path("memory", "host0").chmod(0o777)
        assert await outcomes(job, 5) == ["committed", "held", "staged", "staged", "committed"]

    seal = Uploader.seal
    monkeypatch.setattr(Uploader, "seal", seal_slowly)
    play(script, ONE_HOST)
