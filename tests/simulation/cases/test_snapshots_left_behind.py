"""A restart must not go on, or end, while a dead job's last step has yet to commit."""

import asyncio

import pytest

from shardline.agent.save.upload import Uploader
from shardline.coordinator.launch import saves
from simulation.cases.test_outages import change_leader, restart, step_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.stories import tell
from simulation.worker import Worker

SHAPE = Shape(domains=3, hosts=2)


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_no_step_commits_behind_a_restart_because_an_agent_has_paused(verb):
    async def script(story):
        cluster, history = story.cluster, story.history
        story.start(*story.servers)
        job = story.job(Action("snapshot"), Action("save"), Action(verb, 1), FOR_GOOD, ranks=2)
        assert await outcomes(job, 2) == ["held", "committed"]
        await asyncio.sleep(0.8)
        (agent := cluster.processes["agent@host1"]).pause()
        await asyncio.sleep(0.6)
        job.kill()
        cluster.hosts = ["host0"]
        new = restart(cluster, history)
        await asyncio.sleep(3)
        agent.resume()
        step = await step_of(new, history, 8)
        await asyncio.sleep(20)
        latest = (await story.steps())[-1]
        assert step == latest, f"the restart got step {step}, and step {latest} was committed afterwards"

    tell(script, SHAPE)


@pytest.mark.parametrize("is_held", [False, True])
def test_a_restart_that_has_closed_cleanly_has_its_step_committed(monkeypatch, is_held):
    async def upload_slowly(*arguments):
        await asyncio.sleep(8)
        return await upload(*arguments)

    async def script(story):
        await story.begin()
        job = story.job(Action("restore"), Action("snapshot"), FOR_GOOD, ranks=2)
        assert await outcomes(job, 1) == ["held"]
        monkeypatch.setattr(Uploader, "upload", upload_slowly)
        job.kill()
        await story.finish(new := story.job(Action("restore", is_held=is_held), ranks=2), 60)
        assert story.restored(new) == [2, 2] and not new.close_errors
        assert await story.steps() == [1, 2], "the job has ended at a step that is only in memory"

    upload = Uploader.upload
    tell(script, SHAPE)


@pytest.mark.parametrize("by", ["the same job", "its restart"])
def test_close_does_not_wait_for_a_restored_snapshot_that_a_commit_has_passed(by, monkeypatch):
    async def close_late(*arguments):
        await asyncio.sleep(20)
        await close(*arguments)

    async def script(story):
        cluster, later = story.cluster, [Action("snapshot", 5), Action("save"), FOR_GOOD]
        await story.begin()
        cluster.hosts = ["host1"]
        job = story.job(Action("restore"), Action("snapshot"), *(later if by == "the same job" else [FOR_GOOD]))
        assert await outcomes(job, 1) == ["held"]
        heir = story.job(Action("restore", 4), *later) if by == "its restart" else None
        await asyncio.sleep(0.5)
        cluster.hosts = ["host0"]
        monkeypatch.setattr(Worker, "commit_last_snapshot", close_late)
        reader = story.job(Action("restore", is_held=True))
        await asyncio.sleep(3)
        if by == "its restart":
            job.kill()
            job = heir
        await asyncio.sleep(12)
        assert story.restored(reader) == [2] and (await story.steps())[-1] == 4
        cluster.power_off("host1")
        job.kill()
        change_leader(cluster)
        await story.finish(reader, 15)

    close = Worker.commit_last_snapshot
    tell(script, SHAPE, is_audited=False)


@pytest.mark.parametrize(("seconds", "step"), [(3, 3), (20, 2)])
def test_a_restart_gives_paused_agents_10_s_to_tell_of_a_snapshot_that_has_no_outcome(seconds, step):
    async def script(story):
        cluster, history = story.cluster, story.history
        story.start(*story.servers)
        cluster.hosts = ["host1"]
        job = story.job(Action("snapshot"), Action("save"), Action("snapshot", 1), FOR_GOOD)
        assert await outcomes(job, 2) == ["held", "committed"]
        await asyncio.sleep(0.8)
        (agent := cluster.processes["agent@host1"]).pause()
        await asyncio.sleep(0.6)
        job.kill()
        cluster.hosts = ["host0"]
        new = story.job(Action("restore"), Action("save", 30))
        await asyncio.sleep(seconds)
        agent.resume()
        await asyncio.sleep(15)
        assert story.restored(new) == [step] and job.outcomes == ["held", "committed"]
        assert (await story.steps())[-1] == 3
        await story.finish(new, 30)
        assert new.outcomes == ["committed"], "the late commit has stopped the restart"
        assert await step_of(restart(cluster, history), history, 8) == step + 1
        assert history.restores[-1].version.launch is new.launch

    tell(script, SHAPE)


@pytest.mark.parametrize("mirror", [False, True])
def test_no_rank_is_promised_a_snapshot_that_a_restart_has_passed_over_during_its_checks(monkeypatch, mirror):
    async def compare_slowly(*arguments):
        await asyncio.sleep(5)
        await compare_copies(*arguments)

    async def script(story):
        story.start(*story.servers)
        job = story.job(Action("snapshot"), Action("save"), Action("snapshot", 1), FOR_GOOD, ranks=2, mirror=mirror)
        await outcomes(job, 2)
        monkeypatch.setattr(saves, "compare_copies", compare_slowly)
        await asyncio.sleep(2)
        story.cluster.kill(f"{job.launch}/0")
        step = await step_of(restart(story.cluster, story.history), story.history, 20)
        await asyncio.sleep(20)
        assert (step, job.outcomes[-1].split()[0]) in [(2, "failed"), (3, "held" if mirror else "staged")]

    compare_copies = saves.compare_copies
    tell(script, SHAPE)
