"""The check of timers allows a job's first commit after a takeover, and nothing that only looks like it."""

import asyncio
import contextlib

import pytest

from shardline.coordinator.launch import restores, succession
from shardline.coordinator.records.rules import find_step, pins
from simulation.cases.test_from_memory import HELD, start
from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_outages import change_leader
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.faults import slow_down
from simulation.programs import Action
from simulation.scenario import play

NAMED, ABSENT = Action("restore older", step=1), Action("restore older", step=77)


@pytest.mark.parametrize(
    ("restore", "bug"),
    [
        *[(HELD, ""), (Action("restore"), ""), (Action("restore"), "the rollback does not wait")],
        *[(HELD, "nothing is owed"), (NAMED, ""), (NAMED, "nothing is owed")],
        *[(ABSENT, ""), (ABSENT, "nothing is owed"), (NAMED, "the step is not found")],
    ],
)
def test_a_job_restores_while_its_first_snapshot_is_being_committed(restore, bug, monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 3})
        snapshots = [Action("snapshot")] * 2 * (bug != "nothing is owed")
        old = start(cluster, history, ["host0", "host1"], [Action("save"), *snapshots, FOR_GOOD])
        await outcomes(old, 1 + len(snapshots))
        actions = [Action("restore"), Action("snapshot"), restore, FOR_GOOD]
        new = start(cluster, history, ["host2"], actions, mirror=False)
        await asyncio.sleep(20)
        assert history.commits[-1].launch is new.launch

    if bug == "the rollback does not wait":
        monkeypatch.setattr(restores, "owed_snapshots", lambda *_: [])
    if bug == "nothing is owed":
        monkeypatch.setattr(succession, "owed_snapshots", lambda heir, *_: heir.ledger.uncommitted_snapshots())
    if bug == "the step is not found":
        monkeypatch.setattr(pins, "find_step", lambda run, step: None if step else find_step(run, step))
    with pytest.raises(AssertionError, match="timer") if bug else contextlib.nullcontext():
        play(script, Shape(domains=3, hosts=3))


def test_it_reads_a_later_snapshot_of_its_own_meanwhile(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 3})
        old = start(cluster, history, ["host0", "host1"], [Action("save"), *[Action("snapshot")] * 2, FOR_GOOD])
        await outcomes(old, 3)
        actions = [Action("restore"), Action("snapshot"), Action("snapshot", 1), HELD, FOR_GOOD]
        new = start(cluster, history, ["host2"], actions, mirror=False)
        await asyncio.sleep(20)
        assert history.restores[-1].version.step == 3
        assert (history.commits[-1].launch, history.commits[-1].attempt.step) == (new.launch, 2)

    play(script, Shape(domains=3, hosts=3))


def test_no_timer_makes_the_owed_commit_after_a_named_restore(monkeypatch):
    async def script(cluster, history):
        old = start(cluster, history, ["host0", "host1"], [Action("save"), *[Action("snapshot")] * 2, FOR_GOOD])
        await outcomes(old, 3)
        with monkeypatch.context() as planted:
            planted.setattr(succession, "owed_snapshots", lambda *_: [])
            actions = [Action("restore"), Action("snapshot"), NAMED, FOR_GOOD]
            new = start(cluster, history, ["host2"], actions, mirror=False)
            await asyncio.sleep(15)
        await asyncio.sleep(10)
        assert history.commits[-1].launch is new.launch

    with pytest.raises(AssertionError, match="commits after a restore"):
        play(script, Shape(domains=3, hosts=3))


def test_a_job_commits_at_once_if_the_snapshot_of_the_job_before_it_has_become_the_latest_step(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 1})
        old = start(cluster, history, ["host0", "host1"], [Action("save"), Action("snapshot"), FOR_GOOD], mirror=False)
        await outcomes(old, 2)
        old.kill()
        slow_down(cluster, "host2", "sending", 2)
        actions = [Action("snapshot", waits=False), Action("restore", 0.5, is_held=True), FOR_GOOD]
        new = start(cluster, history, ["host2", "host3"], actions, overwrite=True, first_step=10)
        await asyncio.sleep(20)
        assert [(each.launch, each.attempt.step) for each in history.commits[1:]] == [(old.launch, 2), (new.launch, 11)]

    play(script, Shape(domains=3, hosts=4))


def test_a_restore_of_held_waits_for_the_mirror_of_its_own_launch_s_first_snapshot():
    """It would otherwise get the older job's, which that first snapshot is about to replace."""

    async def script(cluster, history):
        old = start(cluster, history, ["host0", "host1"], [Action("save"), *[Action("snapshot")] * 2, FOR_GOOD])
        await outcomes(old, 3)
        slow_down(cluster, "host2", "sending", 1)
        actions = [Action("restore"), Action("snapshot", waits=False), Action("restore", 0.5, is_held=True), FOR_GOOD]
        new = start(cluster, history, ["host2", "host3"], actions)
        await asyncio.sleep(20)
        assert [each.version.launch for each in history.restores[-2:]] == [new.launch] * 2

    play(script, Shape(domains=3, hosts=4))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_no_first_snapshot_is_owed_that_becomes_whole_after_the_job_has_gone_back(changes_leader):
    async def script(cluster, history):
        old = start(cluster, history, ["host0", "host1"], [Action("save"), *[Action("snapshot")] * 2, FOR_GOOD])
        await outcomes(old, 3)
        actions = [Action("restore"), Action("snapshot", 1, waits=False), Action("restore"), FOR_GOOD]
        new = start(cluster, history, ["host2", "host3"], actions, mirror=False)
        await asyncio.sleep(0.5)
        cluster.processes["agent@host3"].pause()
        await asyncio.sleep(1.1)
        if changes_leader:
            change_leader(cluster)
        await asyncio.sleep(0.4)
        cluster.processes["agent@host3"].resume()
        await asyncio.sleep(20)
        assert {each.version.step for each in history.restores if each.launch is new.launch} == {1}
        assert [each.launch for each in history.commits] == [old.launch]

    play(script, Shape(domains=3, hosts=4))
