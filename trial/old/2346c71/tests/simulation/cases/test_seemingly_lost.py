"""Fragments that are out of reach for a moment must not be taken for lost."""

import asyncio
from pathlib import Path

from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain, GetStatus, Status
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_kept import call, keep, ls
from simulation.cases.test_upkeep import replace_disk
from simulation.cluster import ROOT, Cluster, Shape
from simulation.disk import Mount
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play


def test_a_restore_that_times_out_while_its_agent_still_tries_does_not_report_a_loss() -> None:
    """Two nodes deny having their fragments for a moment, as they do when started on the wrong disks."""

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        nodes = "node0", "node1"
        folders = [Mount(cluster.drives[node])._folder(Path(ROOT, "saves", "main")) for node in nodes]
        hidden = [folder.entries.pop("1") for folder in folders]
        job = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True, timeout=1))
        assert await job.changed.until(lambda: job.is_over, 2)
        for node, folder, save in zip(nodes, folders, hidden, strict=True):
            cluster.kill(node)
            folder.entries["1"] = save
            cluster.start(node)
        (error,) = job.errors
        assert error.startswith("UnavailableError") and "intact fragments" in error
        await finish(start(cluster, history, Action("restore")))

    play(script, Shape(domains=3, is_warm=False))


def test_a_restore_does_not_report_a_loss_while_no_leader_can_say_where_the_data_is() -> None:
    """One fetch failed to renew the placements, and those beside it took the old ones for confirmed."""
    model = Model("main", (1024, 1024))  # large enough for several fetches at once

    async def script(cluster: Cluster, history: History) -> None:
        await finish(Job(cluster, history, model, Program([Action("save")], 2)))
        nodes = "node0", "node1"
        folders = [Mount(cluster.drives[node])._folder(Path(ROOT, "saves", "main")) for node in nodes]
        hidden = [folder.entries.pop("1") for folder in folders]
        job = Job(cluster, history, model, Program([Action("restore")], 1, read_only=True))
        await next_message(cluster, "Locate", 5)
        await asyncio.sleep(0.1)
        for name in cluster.coordinators:
            cluster.kill(name)
        await asyncio.sleep(8)
        for node, folder, save in zip(nodes, folders, hidden, strict=True):
            cluster.kill(node)
            folder.entries["1"] = save
            cluster.start(node)
        for name in cluster.coordinators:
            cluster.start(name)
        await finish(job)

    play(script, Shape(domains=3, is_warm=False))


def test_nor_does_it_while_the_leader_is_silent() -> None:
    """The fetches beside the one that waited for the leader used up their tries on the old placements."""
    model = Model("main", (512, 256))  # in a store that is scaled down, enough for eight fetches at once

    async def script(cluster: Cluster, history: History) -> None:
        await finish(Job(cluster, history, model, Program([Action("save")], 2)))
        nodes = "node0", "node1"
        folders = [Mount(cluster.drives[node])._folder(Path(ROOT, "saves", "main")) for node in nodes]
        hidden = [folder.entries.pop("1") for folder in folders]
        job = Job(cluster, history, model, Program([Action("restore")], 1, read_only=True))
        await next_message(cluster, "Placements", 5)
        cluster.processes["coordinator0"].pause()
        await asyncio.sleep(8)
        for node, folder, save in zip(nodes, folders, hidden, strict=True):
            cluster.kill(node)
            folder.entries["1"] = save
            cluster.start(node)
        cluster.processes["coordinator0"].resume()
        await finish(job)

    play(script, Shape(domains=3, is_warm=False, section_blocks=1))


def test_fragments_that_are_damaged_only_on_their_way_are_not_lost() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        model = Model("main", (128, 128))  # one full stripe, so that no flipped bit lands in padding
        await finish(Job(cluster, history, model, Program([Action("save")], 1)))
        cluster.network.garbling, cluster.network.garbled_share = set(cluster.nodes.values()), 1
        job = Job(cluster, history, model, Program([Action("restore")], 1, read_only=True))
        await asyncio.sleep(8)
        assert not job.is_over
        cluster.network.garbling.clear()
        await finish(job)

    play(script, Shape(domains=3, is_warm=False))


def test_an_emptied_node_is_not_drained_because_another_is_down_for_a_moment() -> None:
    """The step is 3+1, so only the draining node can take the fragment that it has lost."""

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        await call(cluster, Drain("node0", True), Done)
        replace_disk(cluster, "node0")
        await asyncio.sleep(2)
        cluster.kill("node3")
        await asyncio.sleep(3)
        cluster.start("node3")
        await asyncio.sleep(2)
        assert not (await call(cluster, GetStatus(), Status)).drained
        await call(cluster, Drain("node0", False), Done)
        await asyncio.sleep(5)
        assert await ls(cluster) == [1]

    play(script, Shape(domains=4))
