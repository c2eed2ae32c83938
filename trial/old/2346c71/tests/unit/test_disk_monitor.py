"""When a node calls its disk sick, and what repair makes of that."""

import asyncio
import errno
import os
import threading
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from integration.nodes.test_node import fragment_of, put

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.upkeep.repair import Repair
from shardline.errors import DiskError, UnavailableError
from shardline.limits import DISK_HUNG_SECONDS, MIB
from shardline.node.disk import Disk
from shardline.node.disk_health import DiskMonitor
from shardline.node.filesystem import FileSystem, Usage
from unit.test_meanwhile import Shelves


async def let_pass(monitor: DiskMonitor, seconds: float) -> None:
    with mock.patch("asyncio.sleep", side_effect=[None] * int(2 * seconds)), pytest.raises(StopAsyncIteration):
        await monitor.run()


def kind_of(monitor: DiskMonitor) -> str | None:
    return fault.kind if (fault := monitor.fault()) else None


def test_a_disk_has_hung_only_when_nothing_finishes_and_is_then_given_no_more_threads() -> None:
    async def main() -> None:
        monitor = DiskMonitor()
        stuck = asyncio.create_task(monitor.call("write", is_released.wait))
        await asyncio.sleep(0)
        for _ in range(3):
            await let_pass(monitor, DISK_HUNG_SECONDS - 1)
            assert kind_of(monitor) == "slow"
            await monitor.call("write", int)
        await let_pass(monitor, DISK_HUNG_SECONDS - 1)
        await monitor.call("read", int)
        await monitor.probe(lambda: None)
        await let_pass(monitor, 1)
        assert kind_of(monitor) == "hung"
        with pytest.raises(UnavailableError, match="finished no write"):
            await monitor.call("write", pytest.fail)
        is_released.set()
        await stuck
        assert kind_of(monitor) == "slow"
        await let_pass(monitor, 60)
        assert kind_of(monitor) is None

    is_released = threading.Event()
    try:
        asyncio.run(main())
    finally:
        is_released.set()


def test_a_disk_is_full_until_the_fragment_that_it_refused_would_fit(tmp_path: Path) -> None:
    async def main() -> None:
        with mock.patch.object(FileSystem, "usage", return_value=Usage(0, 0, 4 * MIB + 50_000)):
            await monitor.probe(disk.probe)
            with pytest.raises(DiskError, match=os.strerror(errno.ENOSPC)):
                await monitor.call("write", put, disk, *fragment_of(1))
            with pytest.raises(DiskError):
                await monitor.probe(disk.probe)
        assert kind_of(monitor) == "full"
        await monitor.probe(disk.probe)
        assert kind_of(monitor) is None

    disk, monitor = Disk(tmp_path), DiskMonitor()
    asyncio.run(main())
    assert not os.listdir(tmp_path / "incoming")


def test_repair_turns_from_a_node_that_fails_though_it_says_that_its_disk_is_well() -> None:
    async def main() -> None:
        await repair._find_jobs()
        (first,) = await repair._find_jobs()
        await repair._work(first)
        assert list(await repair._find_jobs()) == [{"d": "e", "e": "d"}[first]]

    shelves = Shelves(1, lambda: None)
    registry: Any = shelves.registry
    del registry.nodes["c"]
    registry.nodes |= {name: NodeState(name, name, up=True) for name in "de"}
    client = mock.Mock(call=mock.AsyncMock(side_effect=UnavailableError("no route to the other nodes")))
    repair = Repair(client, mock.Mock(runs={}), registry, mock.Mock(wraps=shelves))
    asyncio.run(main())
