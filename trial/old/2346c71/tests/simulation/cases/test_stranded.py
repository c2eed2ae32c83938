"""A dead job's snapshot that lacks some hosts stays on the others until its memory is needed."""

import asyncio
import errno
import os

import pytest

from shardline.agent.save import memory
from shardline.errors import NotSavedError, RefusedError
from shardline.limits import MIB
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, cut_off, hold_step_2, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.outages import begin_outage
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.snapshot_checks import bytes_held_on, has_freed_all, launches_on

SHAPE = Shape(domains=3, hosts=3)


def has_a_snapshot(cluster: Cluster) -> bool:
    return bytes_held_on(cluster, "host0", MODEL.run) > 0


async def strand(cluster: Cluster, history: History, seconds: float) -> None:
    job = await hold_step_2(cluster, history)
    cut_off(cluster, ["host1", "host2"])
    job.kill()
    await asyncio.sleep(seconds)
    cluster.hosts = ["host0"]


@pytest.mark.parametrize(("mirror", "seconds"), [(True, 3700), (False, 700)])
def test_a_snapshot_outlasts_a_long_outage_of_some_hosts(mirror: bool, seconds: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, mirror=mirror, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        cut_off(cluster, ["host1", "host2"])
        job.kill()
        await asyncio.sleep(seconds)
        assert has_a_snapshot(cluster)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_it_is_freed_once_the_host_lacks_memory_but_not_before_ten_minutes(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, 20)
        monkeypatch.setattr(memory, "available_bytes", lambda: 0)
        await asyncio.sleep(570)
        assert has_a_snapshot(cluster)
        await asyncio.sleep(45)
        assert has_freed_all(cluster, "host0", MODEL.run)

    play(script, SHAPE)


def test_it_is_freed_for_another_run_that_may_not_fit_beside_it(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, 20)
        monkeypatch.setattr(memory, "available_bytes", lambda: memory._RESERVE_BYTES + MIB // 2)
        await asyncio.sleep(630)
        assert has_a_snapshot(cluster)
        Job(cluster, history, Model("other"), Program([Action("save", after_seconds=5)], 1))
        await asyncio.sleep(3)
        assert has_freed_all(cluster, "host0", MODEL.run)

    play(script, SHAPE)


def test_the_first_snapshot_of_a_much_larger_job_gets_its_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def available_bytes() -> int:
            return memory._RESERVE_BYTES + (3 if has_a_snapshot(cluster) else 64) * MIB

        await strand(cluster, history, 650)
        monkeypatch.setattr(memory, "available_bytes", available_bytes)
        job = Job(cluster, history, Model("other", (512, 512)), Program([Action("snapshot", after_seconds=5)], 1))
        await asyncio.sleep(4)
        assert has_a_snapshot(cluster)
        assert await outcomes(job, 1) == ["held"]

    play(script, SHAPE)


def test_an_agent_that_cannot_read_how_much_memory_is_free_keeps_it(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def fail() -> int:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

        await strand(cluster, history, 20)
        monkeypatch.setattr(memory, "available_bytes", fail)
        await asyncio.sleep(630)
        assert has_a_snapshot(cluster)
        heal(cluster)

    play(script, SHAPE)


def test_it_is_not_freed_for_lack_of_memory_once_its_hosts_have_returned(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        begin_outage(cluster, "disks full")
        cut_off(cluster, ["host1", "host3"])
        job.kill()
        await asyncio.sleep(625)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(20)
        with monkeypatch.context() as patch:
            patch.setattr(memory, "available_bytes", lambda: 0)
            await asyncio.sleep(3)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, Shape(domains=3, hosts=4))


@pytest.mark.parametrize("how", ["with the job", "after the job", "and the leader changes", "beside live workers"])
def test_the_run_can_be_removed_a_minute_after_its_job_has_died_and_a_host_is_lost(how: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, mirror=False, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        if how == "after the job":
            begin_outage(cluster, "disks full")
            job.kill()
            await asyncio.sleep(2)
        cluster.power_off("host1")
        if how == "beside live workers":
            job._ranks[2].process.kill()
        else:
            job.kill()
        heal(cluster)
        if how == "and the leader changes":
            change_leader(cluster)
        remove = Remove(MODEL.run, [1], is_dry_run=False, gives_up="run")
        await asyncio.sleep(45)
        with pytest.raises(RefusedError, match="is being written"):
            await call(cluster, remove, Done)
        await asyncio.sleep(30)
        if how == "beside live workers":
            with pytest.raises(RefusedError, match="is being written"):
                await call(cluster, remove, Done)
            job.kill()
            await asyncio.sleep(65)
        await call(cluster, remove, Done)
        await asyncio.sleep(3)
        assert not launches_on(cluster, "host0")
        assert "step 1 of main is gone" in str(cluster.violations.pop())  # the auditor knows nothing of `rm --all`

    play(script, SHAPE)


def test_a_held_snapshot_outlasts_a_long_outage_of_some_hosts_though_the_others_lack_memory(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cut_off(cluster, ["host1", "host3"])
        job.kill()
        with monkeypatch.context() as patch:
            patch.setattr(memory, "available_bytes", lambda: 0)
            await asyncio.sleep(650)
        heal(cluster)
        if (step := await step_of(restart(cluster, history), history, 60)) != 2:
            raise NotSavedError(f"The restart has resumed from step {step}.")

    play(script, Shape(domains=3, hosts=4))


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="A reader may choose the step for a restart.")
def test_a_second_reader_does_not_wait_again() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, mirror=False, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        cluster.power_off("host1")
        job.kill()
        cluster.hosts = ["host0"]
        assert await step_of(restart(cluster, history, read_only=True), history, 20) == 1
        await asyncio.wait_for(step_of(restart(cluster, history, read_only=True), history, 20), 5)

    play(script, SHAPE)
