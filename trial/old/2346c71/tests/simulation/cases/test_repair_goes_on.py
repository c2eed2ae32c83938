"""Neither a hopeless job nor a hung disk holds up the rest of the store's upkeep."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from msgspec import structs

from shardline.admin.verification import Verification, verify
from shardline.errors import UnavailableError
from shardline.node import scrub, server
from shardline.protocol.messages import Done
from shardline.protocol.node_api import GetRecords, PutFragment
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_kept import keep, ls, record
from simulation.cases.test_upkeep import fragments_on, plant, replace_disk
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.scenario import play


def start_verify(cluster: Cluster) -> asyncio.Task[Verification]:
    async def run() -> Verification:
        return await verify(LeaderClient(Client(TOKEN), cluster.store, patience=30), "main", None, lambda *_: None)

    return cluster.new_process(f"verify{cluster.loop.now}", "desk").spawn(run())


def test_segments_that_cannot_be_rebuilt_starve_no_others() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 13)
        for path, file in cluster.drives["node1"].root.durable_files():
            if "/saves/" in path and "/main/1/" not in path and len(file.data) == largest(cluster):
                file.data, file.is_rotten = bytes(len(file.data)), True
        cluster.drives["node2"].read_seconds = 1
        replace_disk(cluster, "node0")
        await asyncio.sleep(120)
        margins = await ls(cluster)
        assert margins == [1] + [-1] * 12
        cluster.violations.clear()  # the auditor does not know that the script has destroyed those steps

    def largest(cluster: Cluster) -> int:
        return max(len(file.data) for path, file in cluster.drives["node1"].root.durable_files() if "/saves/" in path)

    play(script, Shape(domains=4))


def test_a_read_that_is_queued_behind_hung_reads_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    """A rebuild with no spare source makes such a read, and all other rebuilds on its node wait for it."""

    async def script(cluster: Cluster, history: History) -> None:
        async def read() -> None:
            with pytest.raises(UnavailableError):
                await Client(TOKEN).call(cluster.address_of("node0"), request, Done, silence_seconds=30)

        puts = record(cluster, PutFragment)
        await keep(cluster, history, 1)
        names = {f"{each.fragment.segment.id:016x}": each.fragment for each in puts}
        name = fragments_on(cluster, "node0")[0].rpartition("/")[2]
        request = GetRecords(structs.replace(names[name[:16]], index=int(name[-1])), (0,))
        cluster.drives["node0"].hangs_reads = True
        process = cluster.new_process("reader", "desk")
        _, waiting = await asyncio.wait([process.spawn(read()) for _ in range(4)], timeout=60)
        assert not waiting

    monkeypatch.setattr(server, "_GETS_AT_ONCE", 2)
    play(script, Shape(domains=3))


def test_verify_gives_up_a_disk_that_hangs() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        cluster.drives["node0"].hangs_reads = True
        done, _ = await asyncio.wait([start_verify(cluster)], timeout=60)
        assert [(each.result().silent, each.result().tolerates) for each in done] == [({"server0:7100"}, 0)]

    play(script, Shape(domains=3))


def test_the_collector_gives_up_a_disk_that_hangs() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 6)
        cluster.kill("node0")
        await asyncio.sleep(20)
        cluster.start("node0")
        _, machine = await next_message(cluster, "Inspect", 60)
        (sick,) = cluster.nodes_on(machine)
        cluster.drives[sick].hangs_reads = True
        await asyncio.sleep(120)
        copies = Counter(path for node in cluster.nodes if node != sick for path in fragments_on(cluster, node))
        assert set(copies.values()) == {1}

    play(script, Shape(domains=9, spares=3, section_blocks=2))


def test_a_full_disk_loses_its_orphans() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        await asyncio.sleep(2)
        orphan = plant(cluster, "node0", f"{ROOT}/saves/main/1/{1:016x}-1-2+1.0")
        cluster.drives["node0"].is_full = True
        await asyncio.sleep(60)
        assert orphan not in fragments_on(cluster, "node0")

    play(script, Shape(domains=3))


def test_the_scrub_goes_on_while_writes_hang() -> None:
    """Only the scrub reads here, so only it can find that the reads have come to hang too."""

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        drive = cluster.drives["node0"]
        drive.read_seconds, drive.is_hung = 2, True
        await asyncio.sleep(30)
        drive.hangs_reads = True
        await asyncio.sleep(40)
        assert await ls(cluster) == [0]

    with mock.patch.object(scrub, "_BOOKMARK_SECONDS", 0):
        play(script, Shape(domains=3))
