"""Watches the leader from outside: its CPU, its memory, and how soon it answers."""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from shardline.bench.figures import Figures
from shardline.bench.meters import peak_memory_bytes
from shardline.errors import UnavailableError
from shardline.protocol.election_api import IsLeading
from shardline.protocol.messages import Done
from shardline.rpc.client import Client
from shardline.rpc.config import token_from_environment

_PAUSE_SECONDS = 0.1


def cpu_seconds(pid: int) -> float:
    """With that of the processes that it has started, whether or not they have ended."""
    ticks = 0
    for each in _family(pid):
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def _family(pid: int) -> list[int]:
    children = list[str]()
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            children += Path(f"/proc/{pid}/task/{thread}/children").read_text().split()
    return [pid, *(each for child in children for each in _family(int(child)))]


@contextlib.contextmanager
def probing(address: str, pid: int, figures: Figures) -> Iterator[None]:
    """Call the leader as its standby does, and as another job does on a new connection. Note the slowest answers."""
    stop = threading.Event()

    def note(name: str, value: float) -> None:
        figures[name] = max(figures.get(name, 0), value)

    async def ask(name: str, reconnects: bool) -> None:
        with contextlib.closing(Client(token_from_environment())) as client:
            while name not in figures or not stop.is_set():
                started = time.monotonic()
                with contextlib.suppress(UnavailableError):  # it is deposed, which its log shows
                    await client.call(address, IsLeading(), Done, silence_seconds=60)
                note(name, time.monotonic() - started)
                if reconnects:
                    client.close()
                    note("memory", sum(map(peak_memory_bytes, _family(pid))) / 2**30)
                await asyncio.sleep(_PAUSE_SECONDS)

    async def ask_both() -> None:
        await asyncio.gather(ask("heartbeat", False), ask("other_job", True))

    (thread := threading.Thread(target=asyncio.run, args=[ask_both()])).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
