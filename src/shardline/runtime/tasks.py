"""The asyncio helpers that all servers share."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from shardline.limits import BULK_BYTES
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")

log = logging.getLogger(__name__)

_RESTART_SECONDS = 1.0

# Sized for threads that wait on disks and sockets. They start only when needed.
_threads = ThreadPool(128)
_loop_threads = ThreadPool(32)
"""For what asyncio itself hands to a thread, such as looking up a host's name. A hung disk must not hold that up."""


def reserve_threads() -> None:
    """A server calls this as it starts. If the system refuses it threads later, work is delayed but does not fail."""
    asyncio.get_running_loop().set_default_executor(_loop_threads)
    _threads.grow()
    _loop_threads.grow()


class _LoopWithLastingThreads(asyncio.SelectorEventLoop):
    async def shutdown_default_executor(self, timeout: float | None = None) -> None:
        """The pool outlives the loop. asyncio would start a thread for this, which an exiting Python may refuse."""


def run_on_new_loop(job: Coroutine[Any, Any, T]) -> T:
    """Like `asyncio.run`, but it also works while the program exits."""
    with asyncio.Runner(loop_factory=_LoopWithLastingThreads) as runner:
        runner.get_loop().set_default_executor(_loop_threads)  # asyncio's own takes no work once the main thread ends.
        return runner.run(job)


async def in_thread(function: Callable[..., T], *arguments: object) -> T:
    """Like `asyncio.to_thread`, but cancelling waits for the thread, which may be using the caller's buffers."""
    future = asyncio.get_running_loop().run_in_executor(_threads, function, *arguments)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await _outlast([future])
        raise
    finally:
        del future  # It holds the thread's error, whose traceback holds this frame. That cycle would keep the buffers.


async def maybe_in_thread(size: int, function: Callable[..., T], *arguments: object) -> T:
    """Work on few bytes takes less time than handing it to a thread does."""
    return await in_thread(function, *arguments) if size >= BULK_BYTES else function(*arguments)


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
            future.exception()  # mark it as retrieved, or asyncio would log it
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


async def first_of(*jobs: Coroutine[Any, Any, T]) -> T:
    """Return or raise as the first to end does, and cancel the others."""
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        await cancel_all(tasks)


async def until_readable(descriptor: int) -> None:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(descriptor)


async def wait_for_event(event: asyncio.Event, seconds: float | None) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()


class Notifier:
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


class TaskScope:
    """Tasks that nobody waits for, and that end with their owner."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def spawn(self, job: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(job)
        self._tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    def keep_running(self, job: Callable[[], Coroutine[Any, Any, None]]) -> asyncio.Task[None]:
        """For a job that the process cannot do without. It is started again whenever it raises, until it returns."""

        async def run() -> None:
            while True:
                try:
                    return await job()
                except Exception:
                    with contextlib.suppress(MemoryError):
                        log.exception("A background task failed, and is started again")
                await asyncio.sleep(_RESTART_SECONDS)

        return self.spawn(run())

    @property
    def is_idle(self) -> bool:
        return all(task.done() for task in self._tasks)

    async def close(self) -> None:
        await cancel_all(self._tasks)

    def _reap(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            log.error("A background task failed", exc_info=error)
