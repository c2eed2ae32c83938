"""A job rolls back without a rewind. Once a later snapshot shows that, no snapshot that it has left can commit."""

import asyncio

import pytest

from shardline.protocol.query_api import ListSteps, Steps
from simulation.cases.test_from_memory import start
from simulation.cases.test_kept import call
from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_outages import change_leader, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.local_disks import kill_all
from simulation.programs import Action, Job, Program
from simulation.scenario import play

HOSTS, SHAPE = ["host0", "host1"], Shape(domains=3, hosts=3, is_warm=False)
SAVE, SNAPSHOT, RESTORE = Action("save"), Action("snapshot", 0.5), Action("restore", 0.5)
DIVERGE = [SAVE, Action("snapshot", 21), RESTORE]
"""The snapshot is taken just as a commit of `commit_every=20` is due. The job then goes back to step 1."""


def committed(history):
    return [(each.attempt.step, each.attempt.restores) for each in history.commits]


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_commit_that_is_under_way_ends_with_the_next_snapshot(changes_leader, monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 10})
        job = start(cluster, history, HOSTS, [*DIVERGE, SNAPSHOT, FOR_GOOD], commit_every=20)
        assert await outcomes(job, 3) == ["committed", "held", "held"]
        if changes_leader:
            change_leader(cluster)
        await asyncio.sleep(40)
        assert committed(history) == [(1, 0), (2, 1)]

    play(script, SHAPE)


def test_one_that_has_ended_behind_the_restore_is_replaced_at_once(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 2})
        actions = [*DIVERGE, Action("snapshot", 5), Action("restore"), FOR_GOOD]
        job = start(cluster, history, HOSTS, actions, commit_every=20)
        await asyncio.sleep(38)
        assert committed(history) == [(1, 0), (2, 0), (2, 1)] and not job.errors
        assert [(each.version.step, each.version.restores) for each in history.restores[-2:]] == [(2, 1)] * 2

    play(script, SHAPE)


def test_a_restore_that_is_only_a_read_ends_nothing(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 10})
        start(cluster, history, HOSTS, [*DIVERGE, FOR_GOOD], commit_every=20)
        await asyncio.sleep(45)
        assert committed(history) == [(1, 0), (2, 0)]

    play(script, SHAPE)


def test_a_restart_does_not_get_a_left_snapshot_that_the_disks_still_have():
    async def script(cluster, history):
        job = start(
            cluster, history, HOSTS, [SAVE, *[SNAPSHOT] * 3, Action("restore", 5), SNAPSHOT, SNAPSHOT, FOR_GOOD]
        )
        await outcomes(job, 4)
        await asyncio.sleep(3)
        for host in HOSTS:
            cluster.agent(host)[1].wear.writes_a_day = 0
        assert (await outcomes(job, 6))[-1] == "held"
        await asyncio.sleep(2)
        kill_all(cluster, HOSTS)
        await asyncio.sleep(2)
        restart = start(cluster, history, HOSTS, [RESTORE])
        assert await step_of(restart, history, 100) == 1

    play(script, Shape(domains=3, hosts=3, has_local_disks=True))


def test_the_commit_that_the_job_has_left_is_no_part_of_the_next_one_s_history():
    async def script(cluster, history):
        back = Action("restore older", 0.5, step=1)
        job = start(cluster, history, HOSTS, [SAVE, SAVE, SAVE, back, *[SNAPSHOT] * 3, SAVE, FOR_GOOD])
        assert (await outcomes(job, 7))[-1] == "committed"
        listed = await call(cluster, ListSteps(MODEL.run), Steps)
        assert (listed.steps, list(listed.history)) == ([1, 2, 3, 5], [1, 5])

    play(script, SHAPE)


def test_a_commit_behind_a_restore_spares_both_the_latest_step_and_the_one_that_was_read(monkeypatch):
    async def script(cluster, history):
        old = Job(cluster, history, MODEL, Program([SNAPSHOT, FOR_GOOD], 1, keep_last=1))
        await outcomes(old, 1)
        old.kill()
        delay_uploads(monkeypatch, {2: 2, 3: 2})
        held, back = Action("restore", 0.5, is_held=True), Action("restore older", 0.5, step=1)
        actions = [RESTORE, SNAPSHOT, held, Action("snapshot", 3), back, FOR_GOOD]
        Job(cluster, history, MODEL, Program(actions, 1, keep_last=1, commit_every=0.01))
        await asyncio.sleep(20)
        assert [each.is_rescue for each in history.commits] == [True] * 3
        assert (await call(cluster, ListSteps(MODEL.run), Steps)).steps == [1, 2, 3]

    play(script, SHAPE)
