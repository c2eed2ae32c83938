"""A scheduler's epilog may kill all processes of a job's user. With a memory folder, the next agents find the parts."""

import asyncio
import os
import shutil
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from shardline.agent.save import files
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, hold_step_2, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.faults import set_read_only
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

SHAPE = Shape(domains=3, hosts=2, keeps_files=True)


def kill_all(cluster: Cluster, job: Job) -> None:
    job.kill()
    for host in cluster.hosts:
        cluster.kill(f"agent@{host}")


async def require_empty_folders(cluster: Cluster) -> None:
    await asyncio.sleep(20)
    assert cluster.host_folders.files() == []


def test_a_held_snapshot_needs_no_files_if_the_epilog_stops_the_agents_first() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (await hold_step_2(cluster, history)).kill()
        for host in cluster.hosts:
            cluster.stop_agent(host)
        await asyncio.sleep(10)
        assert not cluster.living_agents()
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, replace(SHAPE, keeps_files=False))


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize(("hosts", "loses_a_host"), [(1, False), (2, False), (3, True)])
def test_a_held_snapshot_outlasts_an_epilog_that_kills_the_agents(
    hosts: int, loses_a_host: bool, changes_leader: bool
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        kill_all(cluster, await hold_step_2(cluster, history))
        if loses_a_host:
            cluster.power_off(cluster.hosts.pop())
        if changes_leader:
            change_leader(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2
        await require_empty_folders(cluster)

    play(script, replace(SHAPE, hosts=hosts))


@pytest.mark.parametrize("mirror", [True, False])
@pytest.mark.parametrize("milliseconds", range(0, 60, 10))
def test_the_last_snapshot_with_an_outcome_is_committed_whenever_all_die(milliseconds: int, mirror: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot")] * 50, 3, mirror=mirror, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 4)
        await asyncio.sleep(milliseconds / 1000)
        kill_all(cluster, job)
        change_leader(cluster)
        await asyncio.sleep(20)  # sooner than a job counts as hung, and with no restart
        heard = [each.step for each in history.versions.values() if any(call.status for call in each.calls)]
        assert history.commits[-1].attempt.step >= max(heard) >= 4
        await require_empty_folders(cluster)

    play(script, SHAPE)


def test_workers_that_outlive_their_agent_are_not_taken_for_dead_and_their_part_keeps_its_seal() -> None:
    def seals(cluster: Cluster, host: str) -> set[int]:
        return {part.sealed.seal.id for launch in launches_on(cluster, host) for part in launch.saves.parts()}

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), *[Action("snapshot", after_seconds=8)] * 4, FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 4, uses_all_hosts=True)), 1)
        before, paused = seals(cluster, "host0"), next(e.process for e in job._ranks if e.process.machine == "host0")
        paused.pause()
        cluster.kill("agent@host0")
        await asyncio.sleep(4)
        paused.resume()
        await asyncio.sleep(2)
        assert len(before) == 2 and seals(cluster, "host0") == seals(cluster, "host1") == before
        await asyncio.sleep(33)
        assert set(job.outcomes) == {"held"} and not job.errors and not history.commits
        kill_all(cluster, job)
        cluster.power_off(cluster.hosts.pop())
        assert await step_of(restart(cluster, history), history, 60) == 5

    play(script, SHAPE)


def flip_bits(path: Path) -> None:
    with path.open("r+b") as file:
        start = file.read(4096)
        os.pwrite(file.fileno(), bytes(each ^ 1 for each in start), 0)


def cut_to(size: int) -> Callable[[Path], None]:
    def cut(path: Path) -> None:
        """The simulator's dead processes still map the old file."""
        data = path.read_bytes()
        path.unlink()
        path.write_bytes(data[:size])

    return cut


HARMS = {"flipped": flip_bits, "cut": cut_to(20), "a byte short": cut_to(-1), "empty": cut_to(0), "gone": Path.unlink}


@pytest.mark.parametrize("hosts", ["host0", "*"])
@pytest.mark.parametrize("name", ["description", "arena-*"])
@pytest.mark.parametrize("harm", HARMS)
def test_damaged_files_cost_the_snapshot_only_if_both_copies_are_hit(harm: str, name: str, hosts: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        kill_all(cluster, await hold_step_2(cluster, history))
        paths = cluster.host_folders.files(f"memory/{hosts}/part-*/{name}")
        assert paths
        for path in paths:
            HARMS[harm](path)
            cluster.memory_losses.append((cluster.loop.now, path.parts[-3]))
        seconds = 80 if (hosts, name) == ("*", "description") else 30  # no agent knows that it has found the parts
        step = await step_of(new := restart(cluster, history), history, seconds)
        assert (step, bool(warnings_of(cluster, new))) == ((1, True) if hosts == "*" else (2, False))
        await require_empty_folders(cluster)

    play(script, SHAPE)


@pytest.mark.parametrize("since", ["it was committed", "a newer job has saved", "the run was removed"])
def test_files_that_come_back_later_change_nothing(since: str, tmp_path: Path) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        kill_all(cluster, job := await hold_step_2(cluster, history))
        shutil.copytree(cluster.host_folders.root, tmp_path / "old")
        assert await step_of(restart(cluster, history), history, 60) == 2
        if since == "a newer job has saved":
            await outcomes(Job(cluster, history, MODEL, Program([Action("restore"), Action("save")], 2)), 1)
        await asyncio.sleep(70)
        if since == "the run was removed":
            await call(cluster, Remove(MODEL.run, [1, 2], False, "run"), Done)
            assert "of main is gone" in str(cluster.violations.pop())  # the auditor knows nothing of `rm --all`
        commits = list(history.commits)
        kill_all(cluster, job)
        shutil.copytree(tmp_path / "old", cluster.host_folders.root, dirs_exist_ok=True)
        change_leader(cluster)
        await require_empty_folders(cluster)
        assert history.commits == commits

    play(script, SHAPE)


@pytest.mark.parametrize("whose", ["another store's", "another host's", "another release's"])
def test_foreign_files_are_never_committed(whose: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The other store has the same address and token, and a launch of the same name that has got further."""

    async def leave_files(cluster: Cluster, history: History) -> str:
        program = Program([Action("save"), *[Action("snapshot")] * 4, FOR_GOOD], 3, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 5)
        shutil.copytree(cluster.host_folders.root, tmp_path / "theirs")
        return job.launch.name

    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        assert job.launch.name == their_launch
        kill_all(cluster, job)
        for source, target in zip(cluster.hosts, cluster.hosts[:: -1 if "host" in whose else 1], strict=True):
            folder = cluster.host_folders.path("memory", target)
            shutil.copytree(tmp_path / "theirs/memory" / source, folder, dirs_exist_ok=True)
        assert await step_of(restart(cluster, history), history, 60) == 2
        if "release" in whose:  # Only that release can tell whether they are needed.
            await asyncio.sleep(20)
            theirs = {each.relative_to(tmp_path / "theirs") for each in tmp_path.glob("theirs/memory/*/part-*/*")}
            assert {each.relative_to(cluster.host_folders.root) for each in cluster.host_folders.files()} == theirs
        else:
            await require_empty_folders(cluster)
        why = "no such launch" if "store" in whose else "store, host or user" if "host" in whose else "protocol 13"
        assert any(why in text for _, _, text in cluster.trace)

    with monkeypatch.context() as patch:
        if "release" in whose:
            patch.setattr(files, "PROTOCOL_VERSION", 13)
        their_launch = play(leave_files, SHAPE, seed=1)
    play(script, SHAPE)


def test_a_snapshot_that_is_sealed_only_after_its_workers_death_outlives_the_agent() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = Job(cluster, history, MODEL, Program([Action("snapshot"), Action("snapshot", 0.5), FOR_GOOD], 1))
        await outcomes(job, 1)
        cluster.processes["coordinator0"].pause()
        await asyncio.sleep(1)
        job.kill()
        await asyncio.sleep(1.5)  # the agent sweeps its folder
        set_read_only(cluster, True)
        cluster.processes["coordinator0"].resume()
        await asyncio.sleep(2)
        assert [part.attempt.step for part in launches_on(cluster, "host0")[0].saves.parts()] == [2]
        kill_all(cluster, job)
        set_read_only(cluster, False)
        assert await step_of(restart(cluster, history), history, 60) == 2
        await require_empty_folders(cluster)

    play(script, replace(SHAPE, hosts=1))
