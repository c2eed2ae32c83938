"""The disks stop taking writes between a commit's write to the catalog and its copies to the witnesses."""

import asyncio
import logging

import pytest

from shardline.coordinator.launch.state import LaunchState
from shardline.protocol.messages import Message
from shardline.protocol.node_api import PutRecordCopies
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step, start
from simulation.cluster import Cluster, Shape
from simulation.faults import among
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def set_full(cluster: Cluster, is_full: bool) -> None:
    for drive in cluster.drives.values():
        drive.is_full = is_full


async def fill_disks_in_the_next_commit(cluster: Cluster) -> None:
    is_full = asyncio.Event()

    def look(_: Process, target: str, message: Message) -> None:
        if isinstance(message, PutRecordCopies) and not all(each.is_settled for each in message.record_copies):
            set_full(cluster, True)
            is_full.set()

    with among(cluster.taps, look):
        await asyncio.wait_for(is_full.wait(), 10)


@pytest.mark.parametrize("leaders_before, leaders_after", [(0, 0), (1, 0), (0, 1), (1, 1)])
@pytest.mark.parametrize("call", [Action("save", after_seconds=2), Action("snapshot", after_seconds=2)])
def test_restores_get_the_last_settled_step_until_the_commit_has_its_witnesses(
    call: Action, leaders_before: int, leaders_after: int
) -> None:
    """The commit retires the step that they get. The leader changes before the first restore, or after it."""

    async def script(cluster: Cluster, history: History) -> None:
        async def read_after(changes_of_leader: int) -> int | None:
            for _ in range(changes_of_leader):
                cluster.kill("coordinator0")
                cluster.start("coordinator0")
            reader = Job(cluster, history, MODEL, Program([Action("restore")], 2, read_only=True))
            assert await reader.changed.until(lambda: reader.is_over, 45) and not reader.errors
            return version.step if (version := history.restores[-1].version) else None

        job = start(cluster, history, [Action("save"), call, FOR_GOOD], commit_every=0.01)
        await outcomes(job, 1)
        await fill_disks_in_the_next_commit(cluster)
        assert [await read_after(leaders_before), await read_after(leaders_after)] == [1, 1]
        assert job.outcomes.count("committed") == 2
        set_full(cluster, False)
        await asyncio.sleep(10)
        assert (await outcomes(job, 2))[1] == ("committed" if call.verb == "save" else "held")
        assert await read_after(0) == 2

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_restart_goes_on_without_a_dead_job_s_snapshot_that_is_stuck_for_five_minutes(changes_leader: bool) -> None:

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot", after_seconds=2), FOR_GOOD])
        assert await outcomes(job, 2) == ["committed", "held"]
        job.kill()
        await fill_disks_in_the_next_commit(cluster)
        if changes_leader:
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
        restart = Job(cluster, history, MODEL, Program([Action("restore")], 2))
        assert not await restart.changed.until(lambda: restart.is_over, 299)
        assert await restart.changed.until(lambda: restart.is_over, 40) and not restart.errors
        assert history.restores[-1].version and history.restores[-1].version.step == 1

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("full_domains", [0, 1])
def test_the_check_does_not_take_the_leader_s_word_that_it_cannot_commit(
    monkeypatch: pytest.MonkeyPatch, full_domains: int
) -> None:
    def give_up(*_: object) -> bool:
        logging.getLogger("shardline").warning("A restore did not wait: the store cannot commit it.")
        return False

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot", after_seconds=2), FOR_GOOD])
        await outcomes(job, 2)
        cluster.drives["node0"].is_full = bool(full_domains)
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.5))
        job.kill()
        assert await restored_step(cluster, history) == 1

    monkeypatch.setattr(LaunchState, "_must_wait", give_up)
    with pytest.raises(AssertionError, match="fifth promise"):
        play(script, Shape(domains=3, hosts=2))


def test_a_restart_that_went_on_without_a_stuck_commit_saves_once_it_has_settled() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        old = start(cluster, history, [Action("save"), Action("save", after_seconds=2)])
        await outcomes(old, 1)
        await fill_disks_in_the_next_commit(cluster)
        old.kill()
        new = start(cluster, history, [Action("restore"), Action("save"), Action("save")])
        assert await new.changed.until(lambda: new.action == 1, 45)
        await asyncio.sleep(5)
        set_full(cluster, False)
        assert (await outcomes(new, 2))[1] == "committed"
        assert await restored_step(cluster, history) == 3

    play(script, Shape(domains=3, hosts=2))


def test_a_restore_fails_at_once_if_a_rollback_of_the_catalog_has_erased_its_launch() -> None:
    """The full disks took no copy of the launch's record. The restore used to wait for the job's whole timeout."""

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save")]), 1)
        await asyncio.sleep(3)
        set_full(cluster, True)
        keys = dict(cluster.etcd.keys)
        reader = Job(cluster, history, MODEL, Program([Action("restore", after_seconds=5)], 1, read_only=True))
        await asyncio.sleep(3)
        cluster.kill("coordinator0")
        cluster.etcd.keys = keys
        cluster.start("coordinator0")
        assert await reader.changed.until(lambda: reader.errors, 20)
        assert "forgotten" in reader.errors[0]

    play(script, Shape(domains=3))
