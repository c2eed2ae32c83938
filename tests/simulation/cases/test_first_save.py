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
    for module in (rules.pins, rules.saves):
        monkeypatch.setattr(module, "is_stale", lambda *_: False)
    with pytest.raises(AssertionError, match="first save"):
        save_after_a_rewind(is_own=False)


def test_a_job_may_not_count_from_below_the_step_that_it_restored() -> None:
    async def script(cluster: Cluster, history: History) -> str:
        await finish(cluster, history, Program([Action("save")] * 2, 1))
        job = await finish(cluster, history, Program([Action("restore"), Action("save")], 1, counts_from_zero=True))
        return job.outcomes[0]

    assert play(script, Shape(domains=3)).startswith("failed")


def test_a_job_that_has_idled_through_three_commits_of_another_may_not_save() -> None:
    async def script(cluster: Cluster, history: History) -> str:
        Job(cluster, history, MODEL, Program([Action("save"), Action("save", 5), *[Action("save")] * 2], 1))
        await asyncio.sleep(2)
        return (await finish(cluster, history, Program([Action("restore"), Action("save", 10)], 1))).outcomes[0]

    assert play(script, Shape(domains=3)).startswith("failed")


def test_a_job_that_names_no_retention_follows_the_run_s() -> None:
    async def script(cluster: Cluster, history: History) -> list[str]:
        await finish(cluster, history, Program([Action("save")] * 5, 1, keep_last=5))
        program = Program([Action("restore"), *[Action("save")] * 5], 1, keep_last=None)
        return (await finish(cluster, history, program)).outcomes

    assert play(script, Shape(domains=3)) == ["committed"] * 5
