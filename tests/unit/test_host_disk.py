"""What an agent reads from its host's disk, and when it gives that up."""

import asyncio
import os
import threading
import time
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from shardline.agent.save import disk
from shardline.agent.save.sealed import CopyLostError, OnDisk
from shardline.limits import BLOCK_BYTES
from shardline.rpc.host_channel import SharedMemory


def test_calls_that_queue_at_a_slow_disk_are_not_taken_for_hung(monkeypatch: pytest.MonkeyPatch) -> None:
    async def main() -> None:
        host = disk.Disk(None, False)
        await asyncio.gather(*(host.call(take_turns) for _ in range(100)))

    def take_turns() -> None:
        with head:
            time.sleep(0.01)

    head = threading.Lock()
    monkeypatch.setattr(disk, "DISK_HUNG_SECONDS", 0.5)
    asyncio.run(main())


def test_while_a_call_hangs_the_others_fail_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    async def main() -> None:
        host, is_mended, calls = disk.Disk(None, False), threading.Event(), list[int]()
        for job in is_mended.wait, lambda: calls.append(1):
            with pytest.raises(OSError, match="has not answered"):
                await host.call(job)
        is_mended.set()
        while host.is_hung:
            await asyncio.sleep(0.01)
        monkeypatch.undo()
        await host.call(calls.append, 2)
        assert calls == [2]

    monkeypatch.setattr(disk, "DISK_HUNG_SECONDS", 0.05)
    asyncio.run(main())


def test_a_reader_of_a_few_blocks_gets_them_and_the_disk_reads_no_others(tmp_path: Path) -> None:
    (path := tmp_path / "bytes").write_bytes(data := os.urandom(size := 40 * BLOCK_BYTES + 5))
    content = OnDisk(SharedMemory(os.open(path, os.O_RDONLY)), np.array([[0, 0, size]]))
    start, last = 2 * BLOCK_BYTES, 40 * BLOCK_BYTES
    read = partial(content.read_bytes, start, size - start, [(start, BLOCK_BYTES), (last, 5)])
    assert asyncio.run(read()) == data[start : 3 * BLOCK_BYTES] + bytes(37 * BLOCK_BYTES) + data[last:]
    assert asyncio.run(content.read_bytes(4000, 5000)) == data[4000:9000]
    os.truncate(path, size - 1)
    with pytest.raises(CopyLostError, match="cut short"):
        asyncio.run(read())


def test_a_read_that_hangs_can_be_cancelled(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def main() -> None:
        reading = asyncio.create_task(content.read(0, 1))
        await asyncio.sleep(0.01)
        reading.cancel()
        await asyncio.wait([reading], timeout=5)
        was_cancelled = reading.cancelled()
        is_mended.set()
        assert was_cancelled

    (path := tmp_path / "bytes").write_bytes(b"1")
    content, is_mended = OnDisk(SharedMemory(os.open(path, os.O_RDONLY)), np.array([[0, 0, 1]])), threading.Event()
    monkeypatch.setattr(os, "preadv", lambda *_: is_mended.wait())
    asyncio.run(main())
