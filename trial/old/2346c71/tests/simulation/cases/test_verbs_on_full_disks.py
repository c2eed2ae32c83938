"""Somebody else has filled the disks of an idle store, so no node has refused a record copy yet."""

import asyncio

import pytest

from shardline.errors import RefusedError
from shardline.format.records import STORE_KEY
from shardline.node.filesystem import Usage
from shardline.protocol import node_api
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove, Rewind
from simulation.cases.test_cases import MODEL, finish
from simulation.cases.test_kept import call, keep
from simulation.cases.test_snapshots import restored_step
from simulation.cases.test_stuck_commits import set_full
from simulation.cluster import ROOT, Cluster, Shape
from simulation.disk import Drive, Folder
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


@pytest.mark.parametrize(
    "verb", [Remove("main", [1, 2, 3], False, "run"), Rewind("main", 2, False)], ids=["rm", "rewind"]
)
def test_a_verb_that_changes_the_latest_step_is_refused_and_blocks_nothing(verb: Remove | Rewind) -> None:
    async def script() -> None:
        cluster.start_servers()
        await keep(cluster, history, 3)
        await asyncio.sleep(5)
        set_full(cluster, True)
        with pytest.raises(RefusedError, match="can take no record copy"):
            await call(cluster, verb, Done)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        assert await restored_step(cluster, history) == 3
        await call(cluster, Remove("main", [1], False), Done)

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


def test_a_full_node_catches_up_though_the_record_that_makes_room_is_in_a_later_batch(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def notes_on(node: str) -> dict[str, bytes]:
        return {path: file.data for path, file in cluster.drives[node].root.durable_files() if "/notes/" in path}

    async def script() -> None:
        cluster.start_servers()
        await keep(cluster, history, 5)
        await asyncio.sleep(5)
        cluster.kill("node0")
        await finish(Job(cluster, history, MODEL._replace(run="another"), Program([Action("save")], 1)))
        await call(cluster, Remove("main", [1, 2, 3, 4, 5], False, "run"), Done)
        cluster.drives["node0"].capacity = cluster.drives["node0"].root.size()
        cluster.start("node0")
        await asyncio.sleep(20)
        assert f"{ROOT}/notes/{STORE_KEY}" in notes_on("node0") and notes_on("node0") == notes_on("node1")

    monkeypatch.setattr(node_api, "RECORD_BATCH_BYTES", 1)
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


REFUSED = pytest.mark.xfail(strict=True, raises=RefusedError, reason="No node has a block left for the record.")


def remove_the_run(monkeypatch: pytest.MonkeyPatch, free_blocks: int, dead: list[str]) -> None:
    """The nodes die once the disks have been filled. Every file takes whole blocks, as on a real disk."""

    def used_in(folder: Folder) -> int:
        entries = folder.entries.values()
        return sum(used_in(each) if isinstance(each, Folder) else -(-len(each.data) // 4096) * 4096 for each in entries)

    def usage(drive: Drive) -> Usage:
        total = drive.capacity or 1 << 40
        return Usage(total, used := min(used_in(drive.root), total), total - used)

    async def script() -> None:
        cluster.start_servers()
        await keep(cluster, history, 3)
        await asyncio.sleep(5)
        for drive in cluster.drives.values():
            drive.capacity = used_in(drive.root) + 4096 * free_blocks
        for name in dead:
            cluster.kill(name)
        await asyncio.sleep(20)
        await call(cluster, Remove("main", [1, 2, 3], False, "run"), Done)

    monkeypatch.setattr(Drive, "usage", usage)
    cluster, history = Cluster(Loop(0), Shape(domains=6)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize(("free_blocks", "dead"), [(1, []), (2, ["node0"])])
def test_a_run_is_removed_from_disks_with_a_block_for_its_record(
    free_blocks: int, dead: list[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    remove_the_run(monkeypatch, free_blocks, dead)


@REFUSED
def test_the_first_change_mark_leaves_that_block(monkeypatch: pytest.MonkeyPatch) -> None:
    remove_the_run(monkeypatch, 1, ["node0"])


@REFUSED
@pytest.mark.parametrize("dead", [[], ["node0"]])
def test_a_run_is_removed_from_disks_with_no_free_block(dead: list[str], monkeypatch: pytest.MonkeyPatch) -> None:
    remove_the_run(monkeypatch, 0, dead)
