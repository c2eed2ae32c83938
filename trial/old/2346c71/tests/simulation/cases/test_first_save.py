"""Whose rewind makes a restore stale, when a job loads with one object and saves with another."""

import asyncio

import pytest

from shardline.coordinator.records import rules
from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL = Model("main")


async def finish(cluster: Cluster, history: History, program: Program) -> Job:
    job = Job(cluster, history, MODEL, program)
    assert await job.changed.until(lambda: job.is_over, 60)
    return job


def save_after_a_rewind(is_own: bool) -> str:
    """A job restores step 2, the run is rewound to step 1, and the job saves step 3 with another object."""

    async def script(cluster: Cluster, history: History) -> str:
        await finish(cluster, history, Program([Action("save"), Action("save")], 1))
        rewind = Action("rewind", after_seconds=5, step=1)
        rewinder = elder = Job(cluster, history, MODEL, Program([Action("restore"), rewind], 1))
        await asyncio.sleep(2)
        if not is_own:  # the rewinder is the older job, so it does not fence this one
            elder = await finish(cluster, history, Program([Action("restore")], 1))
        assert await next_message(cluster, "PutRecordCopies", 10)
        while not history.rewinds:
            await next_message(cluster, "PutRecordCopies", 10)
        rewinder.kill()  # the store makes the rewind, but the call never returns
        await asyncio.sleep(2)
        heir = await finish(cluster, history, Program([Action("save")], 1, first_step=2, elder=elder))
        return heir.outcomes[0]

    return play(script, Shape(domains=3))


def test_a_job_s_own_rewind_does_not_make_its_restore_stale() -> None:
    assert save_after_a_rewind(is_own=True) == "committed"


def test_another_job_s_rewind_does() -> None:
    assert "somebody else's rewind" in save_after_a_rewind(is_own=False)


def test_the_checker_notices_a_store_that_overlooks_another_job_s_rewind(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rules, "_is_stale", lambda *_: False)
    with pytest.raises(AssertionError, match="first save"):
        save_after_a_rewind(is_own=False)
