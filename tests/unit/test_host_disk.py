"""When an agent gives its host's disk up."""

import asyncio
import threading
import time

import pytest

from shardline.agent.save import disk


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
