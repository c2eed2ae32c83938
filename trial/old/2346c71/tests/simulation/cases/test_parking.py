"""Hosts that need the memory of a stranded snapshot first upload their parts, so that it can still commit."""

import asyncio
import gc
import weakref
from typing import Any

import pytest

from shardline.agent.save import memory
from shardline.agent.save.upload import Uploader
from shardline.coordinator.launch import commit
from shardline.errors import NotFoundError, NotSavedError
from shardline.limits import MIB, RESERVED_BYTES
from shardline.node.rebuild import Rebuilder
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain, Remove
from simulation.cases.test_drain import add_spare, drained
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, cut_off, flush, restart, step_of, warnings_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cases.test_stuck_commits import set_full
from simulation.cluster import Cluster, Shape
from simulation.disk import Drive
from simulation.history import History
from simulation.outages import begin_outage
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.snapshot_checks import bytes_held_on, launches_on

SHAPE = Shape(domains=3, hosts=4)
AWAY, STAYING = ["host1", "host3"], ["host0", "host2"]


async def strand(cluster: Cluster, history: History, away: list[str] = AWAY, mirror: bool = True) -> None:
    program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 4, mirror=mirror, uses_all_hosts=True)
    await outcomes(job := Job(cluster, history, MODEL, program), 2)
    cut_off(cluster, away)
    job.kill()


async def lack_memory(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, seconds: float = 650) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(memory, "available_bytes", lambda: 0)
        await asyncio.sleep(seconds)
    assert not bytes_held_on(cluster, "host0", MODEL.run) and not bytes_held_on(cluster, "host2", MODEL.run)


def is_parked(cluster: Cluster) -> bool:
    return any(each.view and each.view.is_upload_parked for each in launches_on(cluster, "host0"))


@pytest.mark.parametrize(
    "then",
    [
        "its deadline passes",
        "the leader changes",
        "all hosts are cut off",
        "the others reach only the leader",
        "the hosts that uploaded are lost",
        "a node restarts",
    ],
)
def test_it_commits_once_the_other_hosts_return(then: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        if then == "the leader changes":
            change_leader(cluster)
        elif then == "all hosts are cut off":
            cut_off(cluster, STAYING)
        elif then == "the others reach only the leader":
            cluster.network.cuts[:] = [(set(AWAY), set(cluster.nodes.values()))]
            cluster.network.retransmit()
        elif then == "the hosts that uploaded are lost":
            for host in STAYING:
                cluster.power_off(host)
            cluster.hosts = AWAY
        elif then == "a node restarts":
            cluster.kill("node0")
            cluster.start("node0")
        await asyncio.sleep(1000 if then == "its deadline passes" else 200)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


@pytest.mark.parametrize(("away", "mirror"), [(["host1"], False), (["host1", "host3"], False)])
def test_so_does_one_that_has_no_mirrors(away: list[str], mirror: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, away, mirror)
        await lack_memory(cluster, monkeypatch)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_the_mirror_of_a_host_that_is_lost_is_uploaded_too(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, [*AWAY, "host2"])
        cluster.power_off("host2")
        await lack_memory(cluster, monkeypatch)
        heal(cluster)
        cluster.hosts = AWAY
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_nothing_refers_to_the_arenas_any_more(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        (launch,) = launches_on(cluster, "host0")
        arenas = [weakref.ref(arena) for part in launch.saves.parts() for arena in part.arenas.values()]
        gc.disable()
        try:
            await lack_memory(cluster, monkeypatch)
            assert arenas and not any(each() for each in arenas)
        finally:
            gc.enable()
        heal(cluster)

    play(script, SHAPE)


def test_it_outlasts_a_job_that_needs_the_memory_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def available_bytes() -> int:
            return memory._RESERVE_BYTES + (3 if bytes_held_on(cluster, "host0", MODEL.run) else 64) * MIB

        await strand(cluster, history, mirror=False)
        await asyncio.sleep(650)
        monkeypatch.setattr(memory, "available_bytes", available_bytes)
        cluster.hosts = ["host0"]
        job = Job(cluster, history, Model("other", (512, 512)), Program([Action("snapshot", after_seconds=5)], 1))
        assert await outcomes(job, 1) == ["held"] and not bytes_held_on(cluster, "host0", MODEL.run)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_a_restart_gives_it_up_as_soon_as_ever_if_the_other_hosts_are_lost(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        for host in AWAY:
            cluster.power_off(host)
        cluster.hosts = STAYING
        await lack_memory(cluster, monkeypatch)
        assert is_parked(cluster)
        assert await step_of(new := restart(cluster, history), history, 15) == 1 and warnings_of(cluster, new)
        await asyncio.sleep(5)
        assert not launches_on(cluster, "host0")

    play(script, SHAPE)


def test_it_holds_up_neither_a_drain_nor_an_agent_that_must_stop(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        assert is_parked(cluster)
        add_spare(cluster, "server0")
        await asyncio.sleep(5)
        await call(cluster, Drain("node0", True), Done)
        cluster.stop_agent("host0")
        await asyncio.sleep(20)
        assert await drained(cluster) == ["node0"] and "host0" not in cluster.living_agents()

    play(script, SHAPE)


def test_a_drain_waits_for_it_once_its_commit_has_begun(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def record_slowly(*arguments: Any) -> None:
            await require_redundancy(*arguments)
            is_confirmed.set()
            await asyncio.sleep(20)

        is_confirmed, require_redundancy = asyncio.Event(), commit._require_redundancy
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        monkeypatch.setattr(commit, "_require_redundancy", record_slowly)
        heal(cluster)
        await asyncio.wait_for(is_confirmed.wait(), 60)
        add_spare(cluster, "server0")
        await asyncio.sleep(5)
        await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(14)
        assert not await drained(cluster)
        await asyncio.sleep(30)
        assert await drained(cluster) == ["node0"]
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_it_gives_way_when_the_disks_are_needed(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        assert is_parked(cluster)
        begin_outage(cluster, "disks full")
        await asyncio.sleep(20)
        assert not launches_on(cluster, "host0")
        assert "needed its memory" in str(await flush(cluster))
        heal(cluster)

    play(script, SHAPE)


def test_it_gives_way_when_a_larger_run_finds_no_room_for_its_first_save(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        before = cluster.drives["node0"].root.size()
        await lack_memory(cluster, monkeypatch)
        for drive in cluster.drives.values():
            drive.capacity = drive.root.size() + RESERVED_BYTES + 6 * before
        await asyncio.sleep(20)
        assert is_parked(cluster)
        cluster.hosts = ["host0"]
        job = Job(cluster, history, Model("other", (1024, 1024)), Program([Action("save")], 1))
        await asyncio.sleep(60)
        assert job.outcomes != ["committed"] and not is_parked(cluster)
        for drive in cluster.drives.values():
            drive.capacity = None
        heal(cluster)

    play(script, SHAPE)


async def require_the_snapshot(cluster: Cluster, history: History) -> None:
    heal(cluster)
    if (step := await step_of(new := restart(cluster, history), history, 400)) != 2:
        assert step == 1 and warnings_of(cluster, new)
        raise NotSavedError(f"The restart has resumed from step {step}.")


@pytest.mark.xfail(strict=True, raises=NotSavedError, reason="Neither the hosts nor the nodes have room for it.")
def test_it_outlasts_a_lack_of_both_memory_and_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        begin_outage(cluster, "disks full")
        await lack_memory(cluster, monkeypatch)
        heal(cluster)
        if (step := await step_of(restart(cluster, history), history, 60)) != 2:
            raise NotSavedError(f"The restart has resumed from step {step}.")

    play(script, SHAPE)


def test_it_outlasts_a_change_of_leader_before_the_memory_is_needed(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await asyncio.sleep(30)
        assert is_parked(cluster)
        change_leader(cluster)
        await lack_memory(cluster, monkeypatch)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


@pytest.mark.parametrize(
    "upload_seconds",
    [
        pytest.param(100, id="its upload has ended"),
        pytest.param(
            400,
            id="its upload still runs",
            marks=pytest.mark.xfail(strict=True, raises=NotSavedError, reason="A job does not wait for the upload."),
        ),
    ],
)
def test_it_outlasts_a_slow_upload_and_a_need_for_memory(upload_seconds: int, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def upload_slowly(*arguments: Any) -> Any:
            await asyncio.sleep(upload_seconds)
            return await upload(*arguments)

        def available_bytes() -> int:
            return memory._RESERVE_BYTES + (3 if bytes_held_on(cluster, "host0", MODEL.run) else 64) * MIB

        def is_uploading() -> bool:
            return any(each.saves.is_uploading for each in launches_on(cluster, "host0"))

        await strand(cluster, history, mirror=False)
        upload, cluster.hosts = Uploader.upload, ["host0"]
        monkeypatch.setattr(Uploader, "upload", upload_slowly)
        await asyncio.sleep(330)
        assert is_uploading()
        await asyncio.sleep(320)
        monkeypatch.setattr(memory, "available_bytes", available_bytes)
        assert is_uploading() == (upload_seconds > 350)
        job = Job(cluster, history, Model("other", (512, 512)), Program([Action("snapshot", after_seconds=5)], 1))
        assert await outcomes(job, 1) == ["held"] and not bytes_held_on(cluster, "host0", MODEL.run)
        monkeypatch.setattr(Uploader, "upload", upload)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


@pytest.mark.parametrize("node_is", ["lost", "drained"])
def test_it_outlasts_a_node_that_had_some_of_its_parts(node_is: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        add_spare(cluster, "server0")
        await asyncio.sleep(5)
        if node_is == "lost":
            cluster.kill("node0")
            cluster.drives["node0"] = Drive()
            cluster.start("node0")
        else:
            await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(60)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


@pytest.mark.parametrize("seconds", [45, 200])
def test_it_outlasts_a_node_that_returns_later_than_the_hosts(seconds: int, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        heal(cluster)
        cluster.kill("node0")
        add_spare(cluster, "server0")
        await asyncio.sleep(seconds)
        cluster.start("node0")
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_it_outlasts_a_rebuild_that_takes_longer_than_its_commit_would_wait(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def rebuild_slowly(*arguments: Any, **options: Any) -> None:
            await asyncio.sleep(70)
            await rebuild(*arguments, **options)

        rebuild = Rebuilder.rebuild
        await strand(cluster, history)
        await lack_memory(cluster, monkeypatch)
        monkeypatch.setattr(Rebuilder, "rebuild", rebuild_slowly)
        cluster.kill("node0")
        add_spare(cluster, "server0")
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


@pytest.mark.xfail(strict=True, raises=NotSavedError, reason="No node can take its fragments, so the commit gives up.")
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


@pytest.mark.xfail(strict=True, raises=NotSavedError, reason="Parked parts are rebuilt only once their commit begins.")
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


@pytest.mark.xfail(strict=True, raises=NotSavedError, reason="A new leader lacks the silent hosts' layouts.")
def test_it_outlasts_a_change_of_leader_as_its_hosts_are_cut_off(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        change_leader(cluster)
        await lack_memory(cluster, monkeypatch)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_one_with_no_mirrors_is_parked_later_but_before_the_memory_is_needed(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, mirror=False)
        await asyncio.sleep(280)
        assert not is_parked(cluster)
        await asyncio.sleep(50)
        change_leader(cluster)
        await asyncio.sleep(330)
        await lack_memory(cluster, monkeypatch, 30)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_it_is_parked_again_if_it_gave_way_before_the_memory_was_needed(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await asyncio.sleep(330)
        assert is_parked(cluster)
        set_full(cluster, True)
        await asyncio.sleep(20)
        set_full(cluster, False)
        await asyncio.sleep(300)
        assert not is_parked(cluster)
        await lack_memory(cluster, monkeypatch, 30)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_a_host_that_has_asked_and_gone_does_not_bar_the_second_try(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await asyncio.sleep(30)
        cluster.power_off("host0")
        await asyncio.sleep(5)
        set_full(cluster, True)
        await asyncio.sleep(20)
        set_full(cluster, False)
        assert not any(each.view and each.view.is_upload_parked for each in launches_on(cluster, "host2"))
        await lack_memory(cluster, monkeypatch)
        await require_the_snapshot(cluster, history)

    play(script, SHAPE)


def test_its_commit_does_not_wait_for_a_node_if_the_hosts_can_upload_it_again() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history)
        await asyncio.sleep(30)
        cluster.power_off("host0")
        await asyncio.sleep(15)
        heal(cluster)
        cluster.kill("node0")
        assert await step_of(restart(cluster, history), history, 30) == 2

    play(script, SHAPE)


def test_rm_frees_the_parked_parts_of_a_run_that_has_no_commit() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot"), FOR_GOOD], 4, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 1)
        cut_off(cluster, AWAY)
        job.kill()
        await asyncio.sleep(90)
        assert is_parked(cluster)
        for is_dry_run in (True, False, False):
            await call(cluster, Remove(MODEL.run, [], is_dry_run, "run"), Done)
        await asyncio.sleep(15)
        assert not launches_on(cluster, "host0")
        with pytest.raises(NotFoundError, match="has no checkpoint"):
            await call(cluster, Remove(MODEL.run, [], True, "run"), Done)
        heal(cluster)

    play(script, SHAPE)


@pytest.mark.parametrize(
    "is_stranded",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=NotSavedError, reason="They yield late."))],
)
def test_parked_parts_do_not_fail_the_first_save_of_another_run(is_stranded: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        model = Model("main", (1024, 1024))
        if is_stranded:
            program = Program([Action("snapshot"), FOR_GOOD], 4, uses_all_hosts=True)
            await outcomes(job := Job(cluster, history, model, program), 1)
            cut_off(cluster, AWAY)
            job.kill()
        await asyncio.sleep(30)
        assert is_parked(cluster) == is_stranded
        for drive in cluster.drives.values():
            drive.capacity = RESERVED_BYTES + model.size * 9 // 16
        cluster.network.delays["coordinator0"] = 0.4  # or the parts go before the writer gives up
        cluster.hosts = ["host0"]
        await asyncio.sleep(5)
        outcome = await outcomes(Job(cluster, history, Model("other", model.shape), Program([Action("save")], 1)), 1)
        if outcome != ["committed"]:
            raise NotSavedError(outcome[0])

    play(script, SHAPE)
