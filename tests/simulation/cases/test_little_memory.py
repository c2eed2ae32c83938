"""A running job whose snapshots do not fit in memory, or go to the local disk behind it."""

import asyncio
import errno
from dataclasses import replace
from typing import Any
from unittest import mock

import pytest

from shardline.agent.save import disk, files, memory
from shardline.agent.save.folder import PartFolder
from shardline.agent.save.sealed import SealedPart
from shardline.agent.save.upload import Uploader
from shardline.plan.footing import Footing
from shardline.runtime import clock
from simulation.cases.test_epilog import require_empty_folders
from simulation.cases.test_outages import change_leader, flush, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.footings import MIRRORS_ON_DISK, ONE_ARENA, TWO_OF_EACH, spend_budgets
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

TIGHT = {"one arena": ONE_ARENA, "mirrors on the disk": MIRRORS_ON_DISK, "two of each": TWO_OF_EACH}


def shape_of(footing: Footing, **more: Any) -> Shape:
    return Shape(domains=3, hosts=3, footings=(footing,) * 3, **more)


def snapshots(count: int, seconds: float = 1) -> list[Action]:
    return [*[Action("snapshot", seconds)] * count, FOR_GOOD]


def written(cluster: Cluster, kind: str = "spill") -> dict[int, int]:
    """How many parts of each step would outlast a power cut."""
    paths = cluster.host_folders.files(f"{kind}/*/*/description")
    homes = (PartFolder(each.parent, None) for each in paths)  # type: ignore[arg-type]
    steps = sorted(files.read_description(each).standing.status.attempt.step for each in homes)
    return {step: steps.count(step) for step in steps}


def slow_uploads(monkeypatch: pytest.MonkeyPatch, seconds: float) -> None:
    async def upload_slowly(*arguments: Any) -> Any:
        await asyncio.sleep(seconds)
        return await upload(*arguments)

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_slowly)


def sicken(monkeypatch: pytest.MonkeyPatch, hosts: set[str], seconds: float, fails: bool = False) -> None:
    def write(*arguments: Any) -> None:
        if getattr(clock.CURRENT.get(), "machine", "") in hosts:
            clock.sleep(seconds)
            if fails:
                raise OSError(errno.EIO, "Input/output error")
        write_all(*arguments)

    write_all = disk.write_all
    monkeypatch.setattr(disk, "write_all", write)


def arenas_on(cluster: Cluster, host: str) -> list[Any]:
    return [
        arena for launch in launches_on(cluster, host) for part in launch.saves.own.values() for arena in part.arenas
    ]


@pytest.mark.parametrize("footing", TIGHT.values(), ids=TIGHT)
def test_every_snapshot_is_held_and_survives_a_host(footing: Footing) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, snapshots(6, 0))
        assert await outcomes(job, 6) == ["held"] * 6
        await asyncio.sleep(1)
        assert written(cluster) == {ONE_ARENA: {6: 6}, MIRRORS_ON_DISK: {6: 3}, TWO_OF_EACH: {}}[footing]
        cluster.power_off("host1")
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) == 6

    play(script, shape_of(footing))


@pytest.mark.parametrize("footing", TIGHT.values(), ids=TIGHT)
def test_snapshots_go_on_during_a_commit_of_minutes(footing: Footing, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        slow_uploads(monkeypatch, 120)
        job = start(cluster, history, snapshots(15, 10), commit_every=5)
        await job.on_outcome.until(lambda: len(job.outcomes) == 45, 200)
        assert job.outcomes == ["held"] * 45 and [each.attempt.step for each in history.commits] == [1]

    play(script, shape_of(footing))


def test_a_held_snapshot_leaves_the_memory_when_the_footing_falls_to_the_disk() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, snapshots(2))
        assert await outcomes(job, 2) == ["held"] * 2 and arenas_on(cluster, "host0")
        cluster.footings["host0"] = Footing(3, 0, has_disk=True, is_in_memory=False)
        await asyncio.sleep(1)
        with mock.patch.object(memory, "margin", return_value=-1):
            await asyncio.sleep(5)
        assert not arenas_on(cluster, "host0") and arenas_on(cluster, "host1")
        job.kill()
        cluster.power_off("host1")
        assert await step_of(restart(cluster, history), history, 30) == 2

    play(script, shape_of(MIRRORS_ON_DISK))


def test_with_the_budget_spent_snapshots_are_staged_and_a_crash_redoes_one_step() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, snapshots(5)), 2)
        spend_budgets(cluster, ["host2"])
        assert await outcomes(job, 5) == ["held", "held", "staged", "staged", "staged"]
        assert written(cluster) == {2: 6}
        job.kill()
        assert await step_of(restart(cluster, history), history, 10) == 5
        await require_empty_folders(cluster)

    play(script, shape_of(ONE_ARENA))


@pytest.mark.parametrize(("mirror", "has_new_leader"), [(True, False), (False, False), (True, True), (False, True)])
def test_a_crash_in_a_copy_goes_back_to_the_last_on_the_disks(mirror: bool, has_new_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([*snapshots(4)[:-1], Action("snapshot", 1, overrun_by=1), FOR_GOOD], 3, mirror=mirror)
        await outcomes(job := Job(cluster, history, MODEL, replace(program, uses_all_hosts=True)), 2)
        spend_budgets(cluster, cluster.hosts)
        await outcomes(job, 5)
        job.kill()
        if has_new_leader:
            change_leader(cluster)
        new = restart(cluster, history)
        assert await step_of(new, history, 20) == 2
        assert has_new_leader or warnings_of(cluster, new)

    play(script, shape_of(ONE_ARENA))


def test_a_copy_that_its_worker_never_reports_is_noticed_before_an_upload_is_spent_on_it() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, snapshots(2)), 1)
        spend_budgets(cluster, cluster.hosts)
        await outcomes(job, 2)
        for arena in arenas_on(cluster, "host1"):
            arena.begin_overwriting()
        cluster.memory_losses.append((cluster.loop.now, "host1"))
        await asyncio.sleep(2)
        job.kill()
        assert await step_of(restart(cluster, history), history, 10) == 1
        assert not any("aborted" in text for _, _, text in cluster.trace)

    play(script, shape_of(ONE_ARENA))


@pytest.mark.parametrize("footing", [Footing(1, 0), Footing(2, 0)], ids=["one arena", "two"])
def test_without_a_disk_nothing_is_held_and_commits_still_come(footing: Footing, monkeypatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        slow_uploads(monkeypatch, 2.5)
        job = start(cluster, history, snapshots(30), commit_every=8)
        assert {each.split()[0] for each in await outcomes(job, 30)} <= {"staged", "skipped"}
        assert len(history.commits) == 3 and job.outcomes.count("staged") >= 3 * 21
        assert not any("aborted" in text for _, _, text in cluster.trace) and not cluster.host_folders.files()

    play(script, shape_of(footing))


@pytest.mark.parametrize("seconds", [0, 0.2, 0.22])
def test_a_flush_ends_though_each_snapshot_overwrites_the_last(seconds: float, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        slow_uploads(monkeypatch, 2)
        await outcomes(start(cluster, history, snapshots(200, 0.2)), 3)
        await asyncio.sleep(seconds)
        step = await flush(cluster, 15)
        assert isinstance(step, int) and step >= 3

    play(script, shape_of(Footing(1, 0)))


def test_one_host_with_one_arena_and_no_disk_is_not_stuck_behind_a_held_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        assert await outcomes(start(cluster, history, snapshots(3)), 3) == ["staged"] * 3

    play(script, Shape(domains=3, footings=(Footing(1, 0),)))


@pytest.mark.parametrize("trouble", ["full", "failing", "hung"])
def test_a_sick_disk_costs_only_the_outcome_held(trouble: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [*snapshots(3)[:-1], *snapshots(1, 10)]), 1)
        sick = cluster.host_folders.full_disks if trouble == "full" else set()
        sick.add("host1")
        if trouble != "full":
            sicken(monkeypatch, sick, 25 * (trouble == "hung"), fails=True)
        cluster.has_spent = True
        assert await outcomes(job, 3) == ["held", "staged", "staged"] and written(cluster)[1] == 6
        assert "host 'host1' cannot write to its disk" in launches_on(cluster, "host0")[0].view.held_back  # type: ignore[union-attr]
        sick.clear()
        assert (await outcomes(job, 4))[3] == "held"
        await asyncio.sleep(30)
        assert set(written(cluster)) <= {4} and not job.errors

    play(script, shape_of(ONE_ARENA))


def test_a_slow_disk_delays_the_outcome_and_the_last_held_one_stays(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, snapshots(2)), 1)
        sicken(monkeypatch, {"host1"}, 8)
        await asyncio.sleep(5)
        assert len(job.outcomes) == 3 and written(cluster)[1] == 6
        assert await outcomes(job, 2) == ["held", "held"]

    play(script, shape_of(ONE_ARENA))


def test_an_upload_keeps_the_arena_until_it_has_sent_what_it_took(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def read_and_dawdle(*arguments: Any) -> Any:
            data = await read(*arguments)
            if any(each.saves._view and each.saves._view.upload for each in launches_on(cluster, "host0")):
                await asyncio.sleep(1)
            return data

        read = SealedPart.read
        monkeypatch.setattr(SealedPart, "read", read_and_dawdle)
        job = start(cluster, history, [Action("snapshot", 2), *snapshots(20, 0.2)], commit_every=1)
        await outcomes(job, 20)
        assert history.commits[0].attempt.step == 1 and not any("aborted" in text for _, _, text in cluster.trace)

    play(script, shape_of(ONE_ARENA))


def test_new_agents_find_a_held_snapshot_whose_arena_has_been_taken() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, snapshots(3)), 2)
        spend_budgets(cluster, cluster.hosts)
        await outcomes(job, 3)
        job.kill()
        for host in cluster.hosts:
            cluster.power_off(host)
            cluster.power_on(host)
            cluster.agent(host)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, shape_of(ONE_ARENA))


@pytest.mark.parametrize("mirror", [True, False])
@pytest.mark.parametrize("footing", [Footing(), ONE_ARENA], ids=["three arenas", "one"])
def test_some_step_is_complete_on_the_local_disks_at_every_moment(footing, mirror, monkeypatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        sicken(monkeypatch, {"host1"}, 0.7)
        program = Program([Action("snapshot", 0.2, waits=False)] * 100, 3, mirror=mirror, uses_all_hosts=True)
        job, seen = Job(cluster, history, MODEL, program), set[int]()
        while job.action < 90:
            await asyncio.sleep(0.02)
            complete = {step for step, parts in written(cluster, "local").items() if parts == (6 if mirror else 3)}
            assert (complete or not seen) and len(written(cluster, "local")) <= 3
            assert not seen or job.action - max(complete) <= 12
            seen |= complete
            if job.action == 40 and not cluster.drilled:
                cluster.drilled["leader"] += 1
                change_leader(cluster)
                seen_before = len(seen)
        assert len(seen) > seen_before + 3

    play(script, shape_of(footing, has_local_disks=True))


@pytest.mark.parametrize("footing", [MIRRORS_ON_DISK, ONE_ARENA])
def test_a_held_snapshot_frees_the_last_before_any_rank_hears_of_it(footing: Footing) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, snapshots(4))
        for step in range(1, 5):
            await outcomes(job, step)
            assert [each.step for each in launches_on(cluster, "host0")[0].saves.own] == [step]

    play(script, shape_of(footing))


@pytest.mark.parametrize("keeps_files", [False, True])
@pytest.mark.parametrize("is_spent", [False, True])
def test_a_new_agent_gives_the_only_arena_back(keeps_files: bool, is_spent: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        spend_budgets(cluster, cluster.hosts * is_spent)
        await outcomes(job := start(cluster, history, snapshots(3, 5)), 1)
        cluster.kill("agent@host1")
        assert await outcomes(job, 3) == ["staged" if is_spent else "held"] * 3

    play(script, shape_of(ONE_ARENA, keeps_files=keeps_files))


def test_a_mirror_that_is_dropped_as_its_file_is_made_only_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def create_and_drop(copy: disk.DiskCopy, *arguments: Any) -> None:
            await create(copy, *arguments)
            for mirrors in (each.saves.mirrors for each in launches_on(cluster, "host0")):
                for part in [each for each in mirrors.parts if each.disk_copy is copy]:
                    monkeypatch.undo()
                    mirrors.drop(part)
                    await asyncio.sleep(0.1)

        create = disk.DiskCopy.create
        monkeypatch.setattr(disk.DiskCopy, "create", create_and_drop)
        assert (await outcomes(start(cluster, history, snapshots(2)), 2))[-1] == "held"
        assert any("The partner has dropped this snapshot" in text for _, _, text in cluster.trace)

    play(script, shape_of(MIRRORS_ON_DISK))


@pytest.mark.parametrize("stopping", [["host1"], ["host0", "host1", "host2"]], ids=["one agent", "all"])
def test_a_stopping_agent_takes_the_snapshot_that_has_overwritten_the_last(stopping: list[str], monkeypatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        slow_uploads(monkeypatch, 3)
        await outcomes(job := start(cluster, history, snapshots(3)), 2)
        for host in stopping:
            cluster.stop_agent(host)
        assert await outcomes(job, 3) == ["staged"] * 3
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) == 3

    play(script, shape_of(Footing(1, 0)))
