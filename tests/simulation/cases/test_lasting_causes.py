"""What the limits allow for a cause, they allow for as long as that lasts, and in the order that the store has seen."""

import asyncio

import pytest

from shardline.coordinator.launch.membership import Membership
from simulation.cases.test_from_memory import HELD, start
from simulation.cases.test_late_commits import delay_uploads, fail_step_2_late
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.faults import next_message
from simulation.programs import Action
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=4, pin_seconds=30)
OLD = ["host0", "host1"]
SNAPSHOT = Action("snapshot", 1)


def test_a_rescue_stays_asked_for_however_many_snapshots_follow(monkeypatch):
    async def script(cluster, history):
        fail_step_2_late(monkeypatch, 6)
        actions = [Action("save"), SNAPSHOT, Action("snapshot", 10), SNAPSHOT, SNAPSHOT, Action("restore"), FOR_GOOD]
        await outcomes(start(cluster, history, OLD, actions), 2)
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:  # as it seems to a new leader
            patch.setattr(Membership, "are_workers_failing", lambda *_: True)
            assert await step_of(start(cluster, history, ["host2"], [HELD], read_only=True), history, 5) == 2
        await asyncio.sleep(15)
        assert [(each.attempt.step, each.is_rescue) for each in history.commits] == [(1, False), (5, True)]

    play(script, SHAPE)


def test_a_writer_that_is_lost_in_its_restore_costs_the_job_no_snapshot(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {4: 100})
        actions = [Action("save"), Action("snapshot"), Action("save", 1), *[Action("snapshot", 3)] * 3]
        actions += [Action("snapshot", SHAPE.pin_seconds), Action("save"), FOR_GOOD]
        await outcomes(old := start(cluster, history, OLD, actions, commit_every=2), 2)
        start(cluster, history, ["host2"], [HELD, FOR_GOOD])
        assert await next_message(cluster, "GetBlocks", 1)
        cluster.power_off("host2")
        assert (await outcomes(old, 6))[3:] == ["held"] * 3
        await asyncio.sleep(SHAPE.pin_seconds)
        assert (await outcomes(old, 8))[6:] == ["held", "committed"]

    play(script, SHAPE)


def test_a_writer_that_started_first_and_joined_last_holds_no_arena_once_it_has_read(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 100})
        cluster.network.cuts.append(({"host2"}, set(cluster.coordinators)))
        start(cluster, history, ["host2"], [HELD, FOR_GOOD])
        await asyncio.sleep(0.1)
        actions = [Action("save"), SNAPSHOT, SNAPSHOT, Action("snapshot", 15), SNAPSHOT, FOR_GOOD]
        await outcomes(old := start(cluster, history, OLD, actions, commit_every=0.5), 3)
        cluster.network.cuts.clear()
        await asyncio.sleep(15)
        assert await outcomes(old, 5) == ["committed", *["held"] * 4]

    play(script, SHAPE)


def test_a_reader_gives_up_the_silent_hosts_of_a_job_that_lives_on():
    async def script(cluster, history):
        await outcomes(start(cluster, history, OLD, [Action("save"), SNAPSHOT, FOR_GOOD]), 2)
        cluster.network.cuts.append((set(OLD), set(cluster.coordinators)))
        assert await step_of(start(cluster, history, ["host2"], [HELD], read_only=True), history, 70) == 1
        cluster.network.cuts.clear()
        assert await step_of(start(cluster, history, ["host2"], [HELD], read_only=True), history, 20) == 2

    play(script, SHAPE)


def test_a_job_skips_nothing_while_slow_voters_store_the_end_of_a_writer_s_loan(monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 100})
        actions = [Action("save"), SNAPSHOT, SNAPSHOT, SNAPSHOT, Action("snapshot"), Action("snapshot", 3), FOR_GOOD]
        await outcomes(job := start(cluster, history, OLD, actions, commit_every=0.01), 3)
        await asyncio.sleep(0.1)
        for rank in job._ranks:
            rank.process.pause()
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.4))
        heir = start(cluster, history, ["host2"], [HELD, FOR_GOOD])
        assert await heir.changed.until(lambda: heir.action > 0, 20)
        await asyncio.sleep(0.2)
        for rank in job._ranks:
            rank.process.resume()
        assert [each.split()[0] for each in (await outcomes(job, 6))[3:]] == ["held"] * 3

    play(script, SHAPE)


@pytest.mark.parametrize("are_nodes_down", [False, True])
def test_a_job_holds_snapshots_if_the_nodes_go_down_as_a_writer_s_loan_ends(monkeypatch, are_nodes_down):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: 100})
        actions = [Action("save"), SNAPSHOT, SNAPSHOT, *(Action("snapshot", each) for each in (5, 4, 1)), FOR_GOOD]
        await outcomes(job := start(cluster, history, OLD, actions, commit_every=0.01), 3)
        heir = start(cluster, history, ["host2"], [HELD, FOR_GOOD])
        assert await heir.changed.until(lambda: heir.action > 0, 20)
        for name in cluster.nodes if are_nodes_down else ():
            cluster.kill(name)
        assert (await outcomes(job, 6))[3:] == ["held"] * 3

    play(script, SHAPE)
