"""The few asyncio habits that every server shares."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")

log = logging.getLogger(__name__)

# Sized for threads that wait on disks and sockets. They start only when needed.
_threads = ThreadPoolExecutor(128, thread_name_prefix="shardline")


async def in_thread(function: Callable[..., T], *arguments: object) -> T:
    """Like `asyncio.to_thread`, but cancelling waits for the thread, which may be using the caller's buffers."""
    future = asyncio.get_running_loop().run_in_executor(_threads, function, *arguments)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await _outlast([future])
        raise


async def cancel_all(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Return only when the tasks have really ended."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    if await _outlast(tasks):
        raise asyncio.CancelledError


async def _outlast(futures: Iterable[asyncio.Future[Any]]) -> bool:
    """Wait for the futures whatever happens, and say whether the caller was cancelled meanwhile."""
    cancelled = False
    for future in futures:
        while not future.done():
            try:
                await asyncio.wait([future])
            except asyncio.CancelledError:
                cancelled = True
        if not future.cancelled():
            future.exception()  # nobody wants it any more
    return cancelled


async def run_all(jobs: Iterable[Coroutine[Any, Any, T]], at_once: int) -> list[T]:
    """Return the jobs' results in order. The first error ends the others and is raised as it is."""
    results: dict[int, T] = {}
    numbered = enumerate(jobs)

    async def work() -> None:
        for number, job in numbered:
            results[number] = await job

    workers = [asyncio.create_task(work()) for _ in range(at_once)]
    try:
        await asyncio.gather(*workers)
    finally:
        await cancel_all(workers)
    return [results[number] for number in range(len(results))]


async def wait_for_event(event: asyncio.Event, seconds: float | None) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()


class Pulse:
    """Wakes everyone who is waiting for something to change."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def fire(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def until(self, condition: Callable[[], object], seconds: float | None) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while not condition():
                    await self._event.wait()
        return bool(condition())


class Background:
    """Tasks that nobody waits for, and that end with their owner."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def spawn(self, job: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(job)
        self._tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    async def close(self) -> None:
        await cancel_all(self._tasks)

    def _reap(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            log.error("A background task failed", exc_info=error)
