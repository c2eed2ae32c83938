"""Repair goes around a bad inode, and says so where it cannot."""

import asyncio
import errno
import os
from pathlib import Path, PurePath

import pytest

from shardline.protocol.messages import Done
from shardline.protocol.node_api import Rebuild
from shardline.protocol.operator_api import Drain, GetStatus, Status
from simulation.cases.test_drain import add_spare, drained
from simulation.cases.test_kept import call, keep, ls, record
from simulation.cases.test_repair_goes_on import start_verify
from simulation.cases.test_upkeep import fragments_on
from simulation.cluster import Cluster, Shape
from simulation.disk import File, Folder, Mount
from simulation.history import History
from simulation.scenario import play


async def spoil(monkeypatch: pytest.MonkeyPatch, cluster: Cluster, history: History, levels: int) -> None:
    """On node0, damage the inode of a fragment or of a folder so many levels above it. Then add a spare node."""

    def look_up(mount: Mount, path: Path | str) -> File | Folder | None:
        if mount._drive is cluster.drives["node0"] and PurePath(path).is_relative_to(inode):
            raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG))
        return original(mount, path)

    await keep(cluster, history, 1)
    path, original = PurePath(fragments_on(cluster, "node0")[0]), Mount._look_up
    inode = [path, *path.parents][levels]
    cluster.kill("node0")
    monkeypatch.setattr(Mount, "_look_up", look_up)
    cluster.start("node0")
    await asyncio.sleep(10)
    add_spare(cluster, "server6")
    await asyncio.sleep(20)
    assert await ls(cluster) == [2]


@pytest.mark.parametrize("levels", [0, 1, 2])
def test_a_store_comes_to_rest_beside_a_bad_inode(monkeypatch: pytest.MonkeyPatch, levels: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await spoil(monkeypatch, cluster, history, levels)
        rebuilds = record(cluster, Rebuild)
        await asyncio.sleep(30)
        assert not rebuilds
        (warning,) = (await call(cluster, GetStatus(), Status)).warnings
        assert "node0" in warning.cause and "fsck" in warning.remedy
        found = await start_verify(cluster)
        assert (found.lacking, found.damaged, found.tolerates) == (0, {}, 2)

    play(script, Shape(domains=6))


@pytest.mark.parametrize("levels", [1, 2])
def test_a_drain_has_no_place_behind_a_bad_inode_until_that_is_mended(
    monkeypatch: pytest.MonkeyPatch, levels: int
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await spoil(monkeypatch, cluster, history, levels)
        await call(cluster, Drain("node1", True), Done)
        await asyncio.sleep(5)
        for _ in range(10):
            repair = (await call(cluster, GetStatus(), Status)).repair
            assert repair.homeless == repair.lacking > 0
            await asyncio.sleep(1)
        cluster.kill("node0")
        monkeypatch.undo()
        cluster.start("node0")
        await asyncio.sleep(15)
        status = await call(cluster, GetStatus(), Status)
        assert status.drained == ["node1"] and not status.warnings

    play(script, Shape(domains=6))


def test_a_drain_puts_another_fragment_beside_one_with_a_bad_inode(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await spoil(monkeypatch, cluster, history, 0)
        await call(cluster, Drain("node1", True), Done)
        await asyncio.sleep(15)
        assert await drained(cluster) == ["node1"] and await ls(cluster) == [2]

    play(script, Shape(domains=6))
