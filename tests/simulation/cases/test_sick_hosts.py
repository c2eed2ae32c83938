"""A host that answers the leader and uploads badly costs no more than a dead one, since its partner has its part."""

import asyncio
import contextlib
import math
from typing import Any

import pytest

from shardline.agent.save.upload import Uploader
from shardline.errors import UnavailableError
from simulation.cases.test_outages import hold_step_2, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.drills import Drill, Plot, _FailedError
from simulation.faults import slow_down
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=4)
FAILS = -1


def time_uploads(monkeypatch: pytest.MonkeyPatch, seconds: list[float]) -> list[str]:
    """Have each upload take that long on its host. Return a list that gets the host of each one that begins."""

    async def upload_slowly(self: Uploader, *arguments: Any) -> Any:
        begun.append(host := self._context.host)
        if (own := seconds[int(host.removeprefix("host"))]) == FAILS:
            raise UnavailableError("No node answers.")
        await asyncio.sleep(min(own, 1e6))
        return await upload(self, *arguments)

    upload, begun = Uploader.upload, list[str]()
    monkeypatch.setattr(Uploader, "upload", upload_slowly)
    return begun


@pytest.mark.parametrize("seconds", [600, math.inf])
def test_its_partner_uploads_its_part_once_the_others_are_done(seconds: float, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        begun = time_uploads(monkeypatch, [30, seconds, 30, 30])
        job.kill()
        assert await step_of(new := restart(cluster, history), history, 65) == 2 and not warnings_of(cluster, new)
        assert begun[4:] == ["host3"]

    play(script, SHAPE)


@pytest.mark.parametrize(("seconds", "uploads"), [(31, 4), (40, 5)])
def test_the_owner_counts_if_it_ends_first(seconds: float, uploads: int, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        begun = time_uploads(monkeypatch, [10, seconds, 30, 30])
        job.kill()
        assert await step_of(restart(cluster, history), history, seconds + 2) == 2
        assert len(begun) == uploads

    play(script, SHAPE)


async def crash_with_one_copy_of_step_3_on_host1(cluster, history, monkeypatch, upload_seconds):
    job = start(cluster, history, [Action("save"), Action("snapshot"), Action("snapshot", 5), FOR_GOOD])
    await outcomes(job, 2)
    cluster.network.cuts.append(({"host1"}, set(cluster.hosts)))
    assert await outcomes(job, 3) == ["committed", "held", "staged"]
    time_uploads(monkeypatch, [10, upload_seconds, 10, 10])
    job.kill()


@pytest.mark.parametrize(("seconds", "step"), [(200, 3), (math.inf, 2), (FAILS, 2)])
def test_a_restart_on_all_hosts_waits_for_its_only_copy_but_not_for_ever(seconds, step, monkeypatch):
    async def script(cluster, history):
        await crash_with_one_copy_of_step_3_on_host1(cluster, history, monkeypatch, seconds)
        new = restart(cluster, history)
        await asyncio.sleep(40)
        assert history.commits[-1].attempt.step == 2
        if step == 2:  # the checker cannot see that this host's only copy is out of reach
            cluster.memory_losses.append((cluster.loop.now, "host1"))
        assert await step_of(new, history, 400) == step
        assert bool(warnings_of(cluster, new)) == (step == 2)

    play(script, SHAPE)


@pytest.mark.parametrize(("seconds", "step"), [(50, 3), (math.inf, 2), (FAILS, 2)])
def test_a_newer_snapshot_that_needs_it_does_not_cost_the_held_one(
    seconds: float, step: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await crash_with_one_copy_of_step_3_on_host1(cluster, history, monkeypatch, seconds)
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "hosts", ["host0", "host2"])
            new = restart(cluster, history)
        await asyncio.sleep(40)
        assert history.commits[-1].attempt.step == 2
        if step == 2:
            cluster.power_off("host1")
        assert await step_of(new, history, 40) == step
        assert bool(warnings_of(cluster, new)) == (step == 2)

    play(script, SHAPE)


def test_a_restart_gives_a_lost_host_s_newer_snapshot_up_as_soon_as_the_held_one_is_committed(monkeypatch):
    async def script(cluster, history):
        await crash_with_one_copy_of_step_3_on_host1(cluster, history, monkeypatch, 10)
        time_uploads(monkeypatch, [10] * 4)
        cluster.power_off(cluster.hosts.pop(1))
        new = restart(cluster, history)
        while len(history.commits) < 2 and not new.is_over:
            await asyncio.sleep(0.1)
        assert await step_of(new, history, 1) == 2

    play(script, SHAPE)


@pytest.mark.parametrize(("verb", "slow_host"), [("save", "host1"), ("save", "host2"), ("snapshot", "host1")])
def test_a_drill_allows_a_restart_more_time_only_for_a_slow_host_s_share_of_a_save(verb, slow_host, monkeypatch):
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, [Action("save"), Action(verb, 2), FOR_GOOD]), 1)
        time_uploads(monkeypatch, [0, 50, 0, 50 * (verb == "snapshot")])
        await asyncio.sleep(3)
        slow_down(cluster, slow_host, "sending", 0.01)
        job.kill()
        with contextlib.suppress(_FailedError):
            await Drill(cluster, history, MODEL)._restart(Plot("slow host"), cluster.loop.now)
        assert len(cluster.violations) == ((verb, slow_host) != ("save", "host1"))
        cluster.violations.clear()

    play(script, SHAPE)


def test_it_allows_that_for_a_snapshot_with_no_mirrors_too(monkeypatch):
    async def script(cluster, history):
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 4, mirror=False, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        time_uploads(monkeypatch, [0, 50, 0, 0])
        slow_down(cluster, "host1", "sending", 0.01)
        job.kill()
        await Drill(cluster, history, MODEL)._restart(Plot("slow host"), cluster.loop.now)
        assert history.restores[-1].version.step == 2

    play(script, SHAPE)


@pytest.mark.parametrize(("grace", "step"), [(20, 2), (45, 3)])
def test_a_stop_lets_a_running_upload_end_before_it_begins_a_newer_one(
    grace: float, step: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot", 101), Action("snapshot", 20), FOR_GOOD]
        await outcomes(job := start(cluster, history, actions, commit_every=100), 1)
        time_uploads(monkeypatch, [29] * 4)
        await asyncio.sleep(100)
        assert await outcomes(job, 3) == ["committed", "held", "held"]
        for host in cluster.hosts:
            cluster.stop_agent(host)
        job.kill()
        await asyncio.sleep(grace)
        assert history.commits[-1].attempt.step == step

    play(script, SHAPE)
