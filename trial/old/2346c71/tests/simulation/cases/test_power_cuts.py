"""A machine that loses power closes no connection. Whoever was waiting for it goes on soon after it is back."""

import asyncio
from collections.abc import Sequence

import pytest

from shardline.protocol.messages import Failure, Message
from shardline.protocol.node_api import GetRecords, PutFragment, Rebuild
from shardline.protocol.peer_api import GetBlocks
from simulation.cluster import Cluster, Shape
from simulation.disk import Folder
from simulation.faults import next_message
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL = Model("main", (768, 768))
SECONDS_MAX = 5


async def save(cluster: Cluster, history: History) -> None:
    job = Job(cluster, history, MODEL, Program([Action("save")], 1, axes=(0, 1)))
    assert await job.changed.until(lambda: job.is_over, 60) and job.outcomes == ["committed"]


async def cut_power_at(cluster: Cluster, kind: type[Message], machines: Sequence[str]) -> None:
    """They go dark with such a request read but not answered, so TCP has nothing to send again. They are soon back."""
    assert await next_message(cluster, kind.__name__, 60)
    for process in cluster.processes.values():
        if process.machine in machines:
            process.pause()
    await asyncio.sleep(0.1)
    for machine in machines:
        cluster.power_off(machine)
    await asyncio.sleep(2)
    for machine in machines:
        cluster.power_on(machine)


@pytest.mark.parametrize("seed", range(3))
def test_a_restore_goes_on_when_its_nodes_are_back(seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history)
        job = Job(cluster, history, MODEL, Program([Action("restore")], 1))
        await cut_power_at(cluster, GetRecords, list(cluster.nodes.values()))
        assert await job.changed.until(lambda: job.is_over, SECONDS_MAX) and not job.errors

    play(script, Shape(domains=6), seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_save_goes_on_when_its_nodes_are_back(seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await asyncio.sleep(3)
        job = Job(cluster, history, MODEL, Program([Action("save")], 1))
        await cut_power_at(cluster, PutFragment, list(cluster.nodes.values()))
        assert await job.changed.until(lambda: job.is_over, SECONDS_MAX) and job.outcomes == ["committed"]

    play(script, Shape(domains=6), seed)


@pytest.mark.parametrize("seed", range(3))
def test_connections_from_before_a_reboot_do_not_make_readers_go_around_an_owner(seed: int) -> None:
    """The agents still have idle connections to the nodes, and learn only by using them that they are broken."""

    async def script(cluster: Cluster, history: History) -> None:
        async def restore() -> None:
            program = Program([Action("restore")], 4, read_only=True, axes=(0, 1), uses_all_hosts=True)
            job = Job(cluster, history, MODEL, program)
            assert await job.changed.until(lambda: job.is_over, 60) and not job.errors

        await save(cluster, history)
        await restore()
        for machine in cluster.nodes.values():
            cluster.power_off(machine)
            cluster.power_on(machine)
        await asyncio.sleep(SECONDS_MAX)
        failures = list[Failure]()

        def note_failure(sender: Process, _: str, message: Message) -> None:
            if sender.machine in cluster.hosts and isinstance(message, Failure):
                failures.append(message)

        cluster.taps.append(note_failure)
        await restore()
        assert not failures

    play(script, Shape(domains=6, hosts=4, is_warm=False), seed)


def test_readers_do_not_wait_for_a_home_that_has_lost_power() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history)
        job = Job(cluster, history, MODEL, Program([Action("restore")], 4, axes=(0, 1), uses_all_hosts=True))
        await cut_power_at(cluster, GetBlocks, ["host0"])
        assert await job.changed.until(lambda: job.is_over, SECONDS_MAX) and not job.errors
        assert sum(bool(each.version) for each in history.restores) == 3

    play(script, Shape(domains=3, hosts=4))


@pytest.mark.parametrize("is_reset_lost", [False, True])
def test_repair_goes_on_when_its_node_is_back(is_reset_lost: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    """A firewall may swallow the reset. The leader then learns from its polls that the node has restarted."""

    async def script(cluster: Cluster, history: History) -> None:
        if is_reset_lost:
            monkeypatch.setattr(cluster.network, "_reset_half_open", lambda: None)
        job = Job(cluster, history, Model("main"), Program([Action("save")], 1))
        assert await job.changed.until(lambda: job.is_over, 60)
        cluster.kill("node0")
        cluster.drives["node0"].root = Folder()
        cluster.start("node0")
        await cut_power_at(cluster, Rebuild, ["server0"])
        rebuilt = list[Message]()
        cluster.taps.append(lambda _, __, message: rebuilt.append(message) if isinstance(message, Rebuild) else None)
        await asyncio.sleep(SECONDS_MAX)
        assert len(rebuilt) == 2, "the segment and the manifest"

    play(script, Shape(domains=3))
