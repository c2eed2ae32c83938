"""What only a large job does, with the limits lowered so that three hosts do it too."""

import asyncio
import math
from dataclasses import replace

import pytest

from shardline.agent.save.host_layout import HostLayout
from shardline.coordinator.launch import planner
from shardline.coordinator.launch.planner import Planner
from shardline.coordinator.launch.save import CachedPlan
from shardline.plan.boxes import OWN_COPIES
from shardline.plan.copies import CopyCheck
from shardline.plan.fingerprints import NOT_TAKEN
from shardline.protocol.coordinator_api import HostStatus, Watched
from shardline.protocol.restore_api import GetManifestHeader
from simulation.cases.test_from_memory import HELD, restored
from simulation.cases.test_outages import change_leader
from simulation.cases.test_snapshots import FOR_GOOD, SHAPE, drill, outcomes, restored_step, start
from simulation.drills import LOSSES, Plot
from simulation.faults import among
from simulation.programs import Action, Model
from simulation.scale import as_if_large
from simulation.scenario import play

ONE_COORDINATOR = replace(SHAPE, coordinators=1)


@pytest.fixture(autouse=True)
def verdicts(monkeypatch):
    """Whether the tallies cancelled, each time that the leader added some up."""
    found, real = [], CachedPlan.tallies_cancel
    monkeypatch.setattr(CachedPlan, "tallies_cancel", lambda *args: found.append(real(*args)) or found[-1])
    monkeypatch.setattr("simulation.cases.test_snapshots.MODEL", Model("main", has_replicas=True))
    with as_if_large():
        yield found
        monkeypatch.undo()  # Undone later, a patch of one of those limits would put the small value back for good.


def spoil_reports_of_the_last_host(monkeypatch, spoil):
    real = HostLayout.report
    monkeypatch.setattr(
        HostLayout, "report", lambda host, found: real(host, spoil(host, found) if 2 in host.ranks else found)
    )


@pytest.mark.parametrize("loss", LOSSES)
def test_a_restart_resumes_from_the_newest_held_snapshot_after(loss):
    drill(Plot(loss))


@pytest.mark.parametrize(("verb", "good"), [("save", "committed"), ("snapshot", "held")])
def test_copies_that_begin_to_differ_fail_the_step_though_the_hosts_had_sent_only_tallies(
    monkeypatch, verdicts, verb, good
):
    async def script(cluster, history):
        job = start(cluster, history, [*[Action(verb, after_seconds=1)] * 3, FOR_GOOD])
        assert await outcomes(job, 2) == [good] * 2 and verdicts and all(verdicts)
        spoil_reports_of_the_last_host(monkeypatch, lambda _, found: found + (1 << 32))
        assert (await outcomes(job, 3))[-1].startswith("failed 'bias' differs between ranks 0, 2,")
        assert not verdicts[-1]
        job.kill()
        assert await restored_step(cluster, history) == 2

    play(script, SHAPE)


@pytest.mark.parametrize(("verb", "good"), [("save", "committed"), ("snapshot", "held")])
def test_tallies_that_do_not_cancel_cost_no_step_whose_copies_agree(monkeypatch, verdicts, verb, good):
    """One host leaves out the hashes that the others have taken."""

    def without_hashes(host, found):
        found[: len(host)] = NOT_TAKEN
        return found

    async def script(cluster, history):
        job = start(cluster, history, [*[Action(verb, after_seconds=1)] * 4, FOR_GOOD])
        assert await outcomes(job, 4) == [good] * 4 and set(verdicts) == {False}

    spoil_reports_of_the_last_host(monkeypatch, without_hashes)
    play(script, SHAPE)


def fingerprints_sent(cluster, steps):
    def note(_, __, message):
        for save in message.saves if isinstance(message, HostStatus) else ():
            if isinstance(save.fingerprints, tuple):
                steps.add(save.attempt.step)

    return among(cluster.taps, note)


def test_hosts_go_back_to_tallies_once_copies_agree_again(monkeypatch):
    async def script(cluster, history):
        job = start(cluster, history, [*[Action("snapshot", after_seconds=1)] * 5, FOR_GOOD])
        with fingerprints_sent(cluster, steps := set()):
            assert await outcomes(job, 2) == ["held"] * 2
            with monkeypatch.context() as patch:
                spoil_reports_of_the_last_host(patch, lambda _, found: found + (1 << 32))
                assert (await outcomes(job, 3))[-1].startswith("failed")
            assert (await outcomes(job, 5))[-2:] == ["held"] * 2
        assert steps == {1, 3}

    play(script, SHAPE)


def test_plain_values_that_differ_in_every_step_cost_a_snapshot_no_fingerprints_and_its_commit_warns(monkeypatch):
    def with_a_loss(model, axis, rank, *rest):
        return state(model, axis, rank, *rest) | {"loss": float(rank), OWN_COPIES: None}

    def compare_and_note(*arguments):
        warnings.append(compare(*arguments))
        return warnings[-1]

    async def script(cluster, history):
        job = start(cluster, history, [*[Action("snapshot", after_seconds=1)] * 4, FOR_GOOD])
        with fingerprints_sent(cluster, steps := set()):
            assert await outcomes(job, 4) == ["held"] * 4
        assert steps == {1} and len(warnings) == 1
        job.kill()
        await asyncio.sleep(20)
        assert len(warnings) == 2 and warnings[-1][0].startswith("'loss' differs")

    state, compare, warnings = Model.state, CopyCheck.compare, []
    monkeypatch.setattr(Model, "state", with_a_loss)
    monkeypatch.setattr(CopyCheck, "compare", compare_and_note)
    play(script, SHAPE)


def hold_plans_back(monkeypatch):
    async def make_later(*arguments):
        await may_plan.wait()
        return await make(*arguments)

    make, may_plan = Planner._make, asyncio.Event()
    monkeypatch.setattr(Planner, "_make", make_later)
    return may_plan


async def hold_two_snapshots(cluster, history, pause_seconds):
    """Two more follow the pause."""
    job = start(
        cluster, history, [*(Action("snapshot", after_seconds=each) for each in (1, 1, pause_seconds, 8)), FOR_GOOD]
    )
    assert await outcomes(job, 2) == ["held"] * 2
    return job


@pytest.mark.parametrize("moment", ["Watch", "HostStatus", "BeginMirror"])
def test_a_new_leader_holds_snapshots_before_it_has_a_plan_and_they_outlast_a_host(monkeypatch, moment):
    async def script(cluster, history):
        job = await hold_two_snapshots(cluster, history, 10)
        may_plan, is_time = hold_plans_back(monkeypatch), asyncio.Event()
        await asyncio.sleep(1)
        with among(cluster.taps, lambda _, __, message: type(message).__name__ == moment and is_time.set()):
            await is_time.wait()
        change_leader(cluster)
        assert await asyncio.wait_for(outcomes(job, 4), 30) == ["held"] * 4
        cluster.power_off(cluster.hosts.pop(1))
        job.kill()
        may_plan.set()
        assert await restored_step(cluster, history) == 4

    play(script, ONE_COORDINATOR)


def test_copies_that_differ_fail_a_snapshot_under_a_new_leader_with_no_plan(monkeypatch):
    async def script(cluster, history):
        job = await hold_two_snapshots(cluster, history, 15)
        change_leader(cluster)
        spoil_reports_of_the_last_host(monkeypatch, lambda _, found: found + (1 << 32))
        assert (await outcomes(job, 3))[-1].startswith("failed 'bias' differs between ranks 0, 2,")
        job.kill()
        assert await restored_step(cluster, history) == 2

    play(script, ONE_COORDINATOR)


def test_a_commit_that_waits_for_a_new_leaders_plan_holds_up_no_snapshot(monkeypatch):
    async def script(cluster, history):
        later = [Action("snapshot", after_seconds=each) for each in (1, 10)]
        job, is_time = start(cluster, history, [*later, FOR_GOOD], commit_every=5), asyncio.Event()
        assert await outcomes(job, 1) == ["held"]

        def notice_upload(_, __, message):
            if isinstance(message, Watched) and message.view and message.view.upload:
                is_time.set()

        with among(cluster.taps, notice_upload):
            await is_time.wait()
        may_plan = hold_plans_back(monkeypatch)
        change_leader(cluster)
        assert await outcomes(job, 2) == ["held"] * 2
        job.kill()
        may_plan.set()
        assert await restored_step(cluster, history) == 2

    play(script, ONE_COORDINATOR)


def test_a_restart_asks_for_no_manifest_while_a_new_leader_plans(monkeypatch):
    async def script(cluster, history):
        async def plan_later(*arguments):
            is_planning.set()
            await may_end.wait()
            return await in_thread(*arguments)

        monkeypatch.setattr(planner, "STORED_BYTES_MIN", math.inf)
        job = await hold_two_snapshots(cluster, history, 100)
        in_thread, is_planning, may_end, asked = planner.in_thread, asyncio.Event(), asyncio.Event(), set()
        monkeypatch.setattr(planner, "in_thread", plan_later)
        change_leader(cluster)
        job.kill()
        await is_planning.wait()
        with among(cluster.taps, lambda _, __, message: asked.add(type(message))):
            restart = start(cluster, history, [HELD, FOR_GOOD])
            await asyncio.sleep(30)
            assert GetManifestHeader not in asked
            may_end.set()
            assert set(await restored(restart, history, 5)) == {2} and GetManifestHeader in asked

    play(script, ONE_COORDINATOR)
