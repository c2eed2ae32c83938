"""Watches the leader from outside: its CPU, its memory, and how soon it answers."""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from pathlib import Path

from shardline.bench.figures import Figures
from shardline.bench.meters import peak_memory_bytes
from shardline.errors import UnavailableError

_PAUSE_SECONDS = 0.1


def cpu_seconds(pid: int) -> float:
    """With that of the processes that it has started, whether or not they have ended."""
    seconds = 0.0
    for each in _family(pid):
        with contextlib.suppress(OSError):
            seconds += time.clock_gettime(~each << 3 | 2)  # that process's CPU clock, which is finer than its ticks
            ended = Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()[13:15]
            seconds += sum(map(int, ended)) / os.sysconf("SC_CLK_TCK")
    return seconds


def memory_gib(pid: int) -> float:
    """At its peak, with that of the processes that it is running now."""
    return sum(map(peak_memory_bytes, _family(pid))) / 2**30


def _family(pid: int) -> list[int]:
    children = list[str]()
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            children += Path(f"/proc/{pid}/task/{thread}/children").read_text().split()
    return [pid, *(each for child in children for each in _family(int(child)))]


@contextlib.contextmanager
def probing(asks: Mapping[str, Callable[[], Awaitable[float]]], figures: Figures) -> Iterator[None]:
    """Keep asking each, and note its highest answer."""
    stop = threading.Event()

    async def keep_asking(name: str) -> None:
        while name not in figures or not stop.is_set():
            figures[name] = max(figures.get(name, 0), await asks[name]())
            await asyncio.sleep(_PAUSE_SECONDS)

    async def ask_all() -> None:
        await asyncio.gather(*map(keep_asking, asks))

    (thread := threading.Thread(target=asyncio.run, args=[ask_all()])).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


async def seconds_for(call: Awaitable[object]) -> float:
    started = time.monotonic()
    with contextlib.suppress(UnavailableError):  # it is deposed, which is counted apart
        await call
    return time.monotonic() - started
