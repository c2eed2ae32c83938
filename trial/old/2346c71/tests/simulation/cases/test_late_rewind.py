"""A launch's rewind happens once, when its first rank asks. A rank that asks later only reads the same step."""

import asyncio

import pytest

from shardline.coordinator.records import rules
from shardline.protocol import operator_api
from shardline.protocol.messages import Done
from simulation.cases.test_first_save import MODEL, finish
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.history import History, Rewind
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def restore_after_two_rewinds(is_operator_first: bool) -> tuple[int, set[str]]:
    """Two ranks rewind to step 1, 3 s apart. An operator rewinds to step 2, before the job starts or between the two.

    Return the step that the next job restores, and the names of the violations in the history.
    """
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()

    async def rewind_as_operator() -> None:
        history.rewinds.append(rewind := Rewind("main", 2, None, cluster.loop.now))
        await call(cluster, operator_api.Rewind("main", 2, False), Done)
        rewind.ended = cluster.loop.now

    async def script() -> tuple[int, set[str]]:
        cluster.start_servers()
        await finish(cluster, history, Program([Action("save")] * 3, 1, keep_last=3))
        if is_operator_first:
            await rewind_as_operator()
        actions = [Action("rewind", after_seconds=3, step=1, only_by=rank) for rank in (0, 1)]
        job = Job(cluster, history, MODEL, Program(actions, 2, is_in_lockstep=False))
        if not is_operator_first:
            await asyncio.sleep(5)
            await rewind_as_operator()
            assert len(history.restores) == 1
        assert await job.changed.until(lambda: job.is_over, 60)
        assert [each.version.step for each in history.restores if each.version] == [1, 1]
        await finish(cluster, history, Program([Action("restore")], 1))
        version = history.restores[-1].version
        assert version and not cluster.violations
        return version.step, {name for name, _ in history.check()}

    return cluster.loop.run(script())


def test_a_late_rank_does_not_undo_an_operator_s_rewind() -> None:
    assert restore_after_two_rewinds(is_operator_first=False) == (2, set())


def test_a_launch_s_rewind_replaces_an_earlier_one() -> None:
    assert restore_after_two_rewinds(is_operator_first=True) == (1, set())


def test_the_checker_notices_a_store_that_loses_the_operator_s_rewind(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rules, "rewind", lambda *_, **__: None)
    assert restore_after_two_rewinds(is_operator_first=False) == (1, {"stale restore"})


def test_the_checker_notices_a_store_that_loses_the_launch_s_rewind(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rules, "_rewind_launch", lambda *_: "")
    assert restore_after_two_rewinds(is_operator_first=True) == (2, {"stale restore"})
