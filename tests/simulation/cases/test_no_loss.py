"""Faults that once stopped an intact store, or cost it a save or a checkpoint."""

import asyncio
from collections import Counter
from pathlib import Path

import pytest

from shardline.coordinator.upkeep import garbage
from shardline.limits import RESERVED_BYTES
from shardline.node.filesystem import Usage
from shardline.plan import save as save_plan
from shardline.protocol.messages import Continue, Message
from shardline.protocol.node_api import PutFragment
from shardline.protocol.operator_api import GetStatus, Status
from simulation.cases.test_cases import MODEL, finish
from simulation.cases.test_kept import call, keep, ls
from simulation.cases.test_upkeep import fragments_on, holders_of, leave_surplus
from simulation.cluster import Cluster, Shape
from simulation.disk import Mount
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play


def test_a_node_that_restarts_in_a_save_is_used_again_by_a_host_that_cannot_do_without_it() -> None:
    """The host reaches two of three servers. If it gives up on one, it waits 30 s for each disk of the third."""

    async def script(cluster: Cluster, history: History) -> None:
        def restart_once(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, PutFragment) and target == "server0":
                cluster.taps.remove(restart_once)
                is_due.set()

        is_due = asyncio.Event()
        await keep(cluster, history, 1)
        cluster.kill("node1")
        await asyncio.sleep(2)
        cluster.network.cuts += [({"host0"}, {"server2"}), ({"server2"}, {"host0"})]
        cluster.taps.append(restart_once)
        job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=10))
        await is_due.wait()
        cluster.kill("node0")
        await asyncio.sleep(0.1)
        cluster.start("node0")
        assert await finish(job, 25) == ["committed"]

    play(script, Shape(domains=3, disks=2))


def test_repair_and_the_collector_leave_each_fragment_of_a_stripe_on_its_own_disk(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 20)
        for node in cluster.nodes_on("server0"):
            cluster.kill(node)
            await asyncio.sleep(20)
            cluster.start(node)
            await asyncio.sleep(2)
        await asyncio.sleep(90)
        held = [(node, *path.rsplit(".", 1)) for node in cluster.nodes for path in fragments_on(cluster, node)]
        segments = {segment for _, segment, _ in held}
        assert len({(node, segment) for node, segment, _ in held}) == len(held), "a disk has two of a stripe"
        assert len({(segment, index) for _, segment, index in held}) == len(held) == 6 * len(segments)

    monkeypatch.setattr(garbage, "CALM_SECONDS", 30)
    play(script, Shape(domains=3, disks=3))


@pytest.mark.parametrize("fault", ["restarts", "stalls"])
def test_a_save_commits_if_one_node_is_lost_in_mid_stream_and_another_dies_before_the_commit(
    monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def watch(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, Continue):
                holders.append(cluster.nodes_on(target)[0])
                is_streaming.set()
            elif isinstance(message, PutFragment) and sender.name == "coordinator0":
                is_uploaded.set()

        holders, is_streaming, is_uploaded = list[str](), asyncio.Event(), asyncio.Event()
        cluster.taps.append(watch)
        job = Job(cluster, history, Model("main", (1100, 8192)), Program([Action("save")], 1))
        await is_streaming.wait()
        if fault == "restarts":
            cluster.kill(holders[0])
            cluster.start(holders[0])
        else:
            cluster.processes[holders[0]].pause()
        await is_uploaded.wait()
        cluster.kill(holders[1])
        assert await finish(job, 30) == ["committed"]

    monkeypatch.setattr(save_plan, "SEGMENTS_AT_ONCE", 1)  # so that 69 MiB make one segment of three sections
    play(script, Shape(domains=8, spares=2))


LARGE, LARGE_FRAGMENT_BYTES = Model("main", (128, 512)), 128 * 512 * 8 // 4


def limit_disks(monkeypatch: pytest.MonkeyPatch, fragments: float) -> None:
    """Give each disk room for so many fragments of `LARGE`."""

    def usage(mount: Mount, _: Path) -> Usage:
        total = RESERVED_BYTES + int(fragments * LARGE_FRAGMENT_BYTES)
        used = sum(len(file.data) for _, file in mount._drive.root.durable_files())
        used += mount._drive.root.room_taken() - mount._drive.root.size()
        return Usage(total, used, max(total - used, 0))

    monkeypatch.setattr(Mount, "usage", usage)


def test_repair_leaves_room_for_the_next_saves(monkeypatch: pytest.MonkeyPatch) -> None:
    """The disks that are left could not hold all that the two dead ones had."""

    async def save(cluster: Cluster, history: History, count: int) -> None:
        program = Program([Action("restore"), *[Action("save")] * count], 1, keep_last=24)
        assert await finish(Job(cluster, history, LARGE, program), 600) == ["committed"] * count

    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, 24)
        await asyncio.sleep(5)  # repair leaves a new commit alone for a round, in which the others may take all room
        cluster.kill("node0")
        cluster.kill("node1")
        await asyncio.sleep(60)
        status = await call(cluster, GetStatus(), Status)
        assert not [node.name for node in status.nodes if node.disk_fault]
        assert status.repair.rebuilt and status.repair.homeless == status.repair.lacking > 0
        assert (await ls(cluster))[-1] == 2
        await save(cluster, history, 2)
        cluster.start_servers()
        await asyncio.sleep(30)
        await save(cluster, history, 24)

    limit_disks(monkeypatch, 24)
    play(script, Shape(domains=8, spares=2))


def test_the_latest_checkpoint_gets_its_margin_back_even_if_that_leaves_no_room(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(Job(cluster, history, LARGE, Program([Action("save")], 1)))
        for node in [node for node in cluster.nodes if len(fragments_on(cluster, node)) == 2][:2]:
            cluster.kill(node)
        await asyncio.sleep(30)
        assert await ls(cluster) in ([1], [2])

    limit_disks(monkeypatch, 1.2)
    play(script, Shape(domains=8, spares=2))


def test_a_full_disk_loses_its_surplus_at_once_and_the_others_wait() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths = await leave_surplus(cluster, history)
        ((full, _),) = Counter(holders_of(cluster, path)[1] for path in paths).most_common(1)
        expected = {path: [node for node in holders_of(cluster, path) if node != full] for path in paths}
        cluster.drives[full].is_full = True
        await asyncio.sleep(45)
        assert {path: holders_of(cluster, path) for path in paths} == expected
        assert {len(each) for each in expected.values()} == {1, 2} and set(await ls(cluster)) == {2}

    play(script, Shape(domains=8, spares=2))
