"""Hosts that need the memory of a stranded snapshot move it to their own disks. That needs no leader and no node."""

import asyncio
import os
import weakref
from dataclasses import replace
from typing import Any

import pytest

from shardline.agent.save import memory
from shardline.agent.save.upload import Uploader
from shardline.coordinator.launch.planner import Planner
from shardline.limits import MIB, RESERVED_BYTES
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain
from simulation.cases.test_epilog import flip_bits, require_empty_folders
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, cut_off, restart, step_of, warnings_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.disk import Drive
from simulation.faults import next_message
from simulation.history import History
from simulation.outages import begin_outage
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.snapshot_checks import bytes_held_on, launches_on

SHAPE = Shape(domains=3, hosts=4)
AWAY, STAYING = ["host1", "host3"], ["host0", "host2"]


async def strand(cluster: Cluster, history: History, mirror: bool = True, away: list[str] = AWAY) -> None:
    program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 4, mirror=mirror, uses_all_hosts=True)
    await outcomes(job := Job(cluster, history, MODEL, program), 2)
    cut_off(cluster, away)
    job.kill()


async def lack_memory(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, seconds: float = 650) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(memory, "available_bytes", lambda: 0)
        await asyncio.sleep(seconds)
    assert not any(bytes_held_on(cluster, host, MODEL.run) for host in STAYING)


async def require_the_snapshot(cluster: Cluster, history: History) -> None:
    heal(cluster)
    assert await step_of(restart(cluster, history), history, 400) == 2
    await require_empty_folders(cluster)


def start_a_job_that_needs_the_memory(cluster: Cluster, history: History, monkeypatch: pytest.MonkeyPatch) -> Job:
    def available_bytes() -> int:
        return memory.RESERVE_BYTES + (3 if bytes_held_on(cluster, "host0", MODEL.run) else 64) * MIB

    monkeypatch.setattr(memory, "available_bytes", available_bytes)
    cluster.hosts = ["host0"]
    return Job(cluster, history, Model("other", (512, 512)), Program([Action("snapshot", after_seconds=5)] * 2, 1))


def test_it_outlasts_a_lack_of_both_memory_and_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        begin_outage(cluster, "disks full")
        await lack_memory(cluster, monkeypatch)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_it_outlasts_a_change_of_leader_as_its_hosts_are_cut_off(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        change_leader(cluster)
        await lack_memory(cluster, monkeypatch)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_it_outlasts_a_slow_upload_and_a_need_for_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def upload_slowly(*arguments: Any) -> Any:
            await asyncio.sleep(400)
            return await upload(*arguments)

        await strand(cluster, history, mirror=False)
        upload = Uploader.upload
        monkeypatch.setattr(Uploader, "upload", upload_slowly)
        await asyncio.sleep(650)
        job = start_a_job_that_needs_the_memory(cluster, history, monkeypatch)
        assert await outcomes(job, 1) == ["held"] and not bytes_held_on(cluster, "host0", MODEL.run)
        monkeypatch.setattr(Uploader, "upload", upload)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_it_outlasts_drains_in_two_domains(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        for number in range(2):
            cluster.nodes[f"spare{number}"], cluster.drives[f"spare{number}"] = f"server{number}", Drive()
            cluster.start(f"spare{number}")
            await asyncio.sleep(5)
            await call(cluster, Drain(f"node{number}", True), Done)
            await asyncio.sleep(60)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_it_outlasts_a_late_node_that_no_other_can_stand_in_for(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        heal(cluster)
        cluster.kill("node0")
        await asyncio.sleep(200)
        cluster.start("node0")
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_a_mirror_on_the_disk_stands_in_for_a_lost_host(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, away=[*AWAY, "host2"])
        cluster.power_off("host2")
        await lack_memory(cluster, monkeypatch, 3)
        heal(cluster)
        cluster.hosts = AWAY
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_a_restart_gives_it_up_as_soon_as_ever_if_the_other_hosts_are_lost(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        for host in AWAY:
            cluster.power_off(host)
        cluster.hosts = STAYING
        await lack_memory(cluster, monkeypatch)
        assert cluster.host_folders.files("spill/*/*/bytes")
        assert await step_of(new := restart(cluster, history), history, 65) == 1 and warnings_of(cluster, new)
        await asyncio.sleep(5)
        assert not launches_on(cluster, "host0") and not cluster.host_folders.files("spill/*/*/bytes")

    play(script, SHAPE)


def test_it_takes_no_room_from_the_first_save_of_another_run() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        model, program = Model("main", (1024, 1024)), Program([Action("snapshot"), FOR_GOOD], 4, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, model, program), 1)
        cut_off(cluster, AWAY)
        job.kill()
        await asyncio.sleep(30)
        for host in STAYING:
            cluster.need_memory(host)
        for drive in cluster.drives.values():
            drive.capacity = RESERVED_BYTES + model.size * 9 // 16
        cluster.network.delays["coordinator0"] = 0.4
        cluster.hosts = ["host0"]
        await asyncio.sleep(5)
        other = Job(cluster, history, Model("other", model.shape), Program([Action("save")], 1))
        assert await outcomes(other, 1) == ["committed"] and cluster.host_folders.files("spill/*/*/bytes")

    play(script, SHAPE)


@pytest.mark.parametrize("keeps_files", [False, True])
def test_it_leaves_nothing_in_memory_and_outlasts_a_reboot(keeps_files: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        (launch,) = launches_on(cluster, "host0")
        arenas = [weakref.ref(arena) for part in launch.saves.parts() for arena in part.arenas]
        await lack_memory(cluster, monkeypatch, 3)
        assert arenas and not any(each() for each in arenas) and not cluster.host_folders.files("memory/host0/*/*")
        for host in STAYING:
            cluster.power_off(host)
            cluster.power_on(host)
            cluster.agent(host)
        change_leader(cluster)
        await require_the_snapshot(cluster, history)

    play(script, replace(SHAPE, keeps_files=keeps_files, is_warm=True))


@pytest.mark.parametrize("moment", ["HostStatus", "PutMirror"])
def test_a_newer_snapshot_that_was_cut_short_takes_no_memory(moment: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("snapshot", after_seconds=2), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 4, uses_all_hosts=True)), 2)
        await asyncio.sleep(1)
        while (ends := await next_message(cluster, moment, 5))[-1 if moment == "PutMirror" else 0] != "host0":
            assert ends
        away, others = {*AWAY, "host2"}, {*cluster.machines()}
        cluster.network.cuts += [(away, others), (others, away)]
        job.kill()
        await lack_memory(cluster, monkeypatch, 3)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == (3 if moment == "PutMirror" else 2)

    play(script, SHAPE)


def test_an_agent_that_is_stopped_leaves_it_to_the_next() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, mirror=False)
        agent = cluster.stop_agent("host0")
        await asyncio.sleep(20)
        assert not agent.is_alive
        await require_the_snapshot(cluster, history)

    play(script, replace(SHAPE, keeps_files=True))


def test_an_upload_goes_on_from_the_disk() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot"), FOR_GOOD], 2)
        await outcomes(job := Job(cluster, history, model := Model("main", (512, 512)), program), 1)
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.1))
        job.kill()
        assert await next_message(cluster, "PutFragment", 5)
        cluster.need_memory("host0")
        await asyncio.sleep(0.1)
        assert not bytes_held_on(cluster, "host0", "main") and not history.commits
        assert await step_of(Job(cluster, history, model, Program([Action("restore")], 3)), history, 30) == 1
        assert not any("aborted" in text for _, _, text in cluster.trace)

    play(script, Shape(domains=3, section_blocks=1))


def test_with_a_full_disk_the_new_job_makes_do_with_the_memory_that_is_left(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        cluster.host_folders.full_disks.add("host0")
        job = start_a_job_that_needs_the_memory(cluster, history, monkeypatch)
        assert await outcomes(job, 2) == ["held"] * 2 and not job.errors
        assert any("dead job of run 'main'" in text and "No space left" in text for _, _, text in cluster.trace)
        assert bytes_held_on(cluster, "host0", MODEL.run) and not cluster.host_folders.files()
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


@pytest.mark.parametrize("hosts", ["host0", "*"])
@pytest.mark.parametrize("harm", [flip_bits, lambda path: os.truncate(path, 9)], ids=["flipped", "cut"])
def test_damage_on_the_disk_costs_it_only_if_both_copies_are_hit(harm, hosts, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch, 3)
        for path in cluster.host_folders.files(f"spill/{hosts}/*/bytes"):
            harm(path)
            cluster.memory_losses.append((cluster.loop.now, path.parts[-3]))
        heal(cluster)
        step = await step_of(new := restart(cluster, history), history, 60)
        assert cluster.memory_losses
        assert (step, bool(warnings_of(cluster, new))) == ((1, True) if hosts == "*" else (2, False))
        await require_empty_folders(cluster)

    play(script, SHAPE)


async def strand_a_part_without_a_seal(cluster: Cluster, history: History, ranks: int) -> None:
    def cut_off_host0(self: Planner, *arguments: Any) -> bool:
        if arguments[0].is_snapshot and arguments[0].barrier.is_complete and not cluster.network.cuts:
            cut_off(cluster, ["host0"])
        return passes(self, *arguments)

    passes = Planner.passes_by_earlier_plan
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Planner, "passes_by_earlier_plan", cut_off_host0)
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], ranks, uses_all_hosts=True)
        job = Job(cluster, history, MODEL, program)
        assert await job.changed.until(lambda: "staged" in job.outcomes, 30)
    job.kill()
    await asyncio.sleep(1)
    assert [part.status for part in launches_on(cluster, "host0")[0].saves.own.values()] == [None]


@pytest.mark.parametrize(("needs_memory", "ranks"), [(False, 2), (True, 2), (True, 6)])
def test_a_host_keeps_a_part_which_the_leader_may_have_found_whole(needs_memory: bool, ranks: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand_a_part_without_a_seal(cluster, history, ranks)
        if needs_memory:
            cluster.need_memory("host0")
        await asyncio.sleep(1)
        assert bool(bytes_held_on(cluster, "host0", MODEL.run)) != needs_memory
        await require_the_snapshot(cluster, history)

    play(script, replace(SHAPE, hosts=2))


@pytest.mark.parametrize("ranks", [2, 6])
@pytest.mark.parametrize("harm", [flip_bits, lambda path: os.truncate(path, 9)], ids=["flipped", "cut"])
def test_damage_to_a_part_that_was_spilled_before_its_seal_is_never_committed(harm, ranks: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand_a_part_without_a_seal(cluster, history, ranks)
        cluster.need_memory("host0")
        await asyncio.sleep(1)
        for path in cluster.host_folders.files("spill/host0/*/bytes"):
            harm(path)
        cluster.memory_losses.append((cluster.loop.now, "host0"))
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 400) == 1

    play(script, replace(SHAPE, hosts=2))
