"""Work on threads, in a process to which the system refuses further threads."""

import _thread
import asyncio
import threading
import weakref
from collections.abc import Callable

import numpy as np
import pytest

from shardline import UnavailableError
from shardline.runtime import tasks
from shardline.runtime.tasks import in_thread


@pytest.fixture(autouse=True)
def new_pools(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in {"_threads", "_loop_threads"} & vars(tasks).keys():
        monkeypatch.setattr(tasks, name, type(tasks._threads)(4))


def refuse(*_: object) -> None:
    raise RuntimeError("can't start new thread")


def die_at_once(*_: object) -> None:
    """The thread gets its stack and no more memory, so it ends before it has run any code."""


def limit_threads(patch: pytest.MonkeyPatch, start: Callable[..., None] = refuse) -> None:
    patch.setattr(_thread, "start_new_thread", start)
    patch.setattr(threading, "_start_new_thread", start, raising=False)


def test_a_job_that_was_refused_never_runs() -> None:
    async def main() -> None:
        ran: list[str] = []
        with pytest.MonkeyPatch.context() as patch:
            limit_threads(patch)
            (error,) = await asyncio.gather(in_thread(ran.append, "refused"), return_exceptions=True)
        await in_thread(ran.append, "later")
        assert ran == ["later"]
        assert isinstance(error, UnavailableError)

    asyncio.run(main())


@pytest.mark.parametrize("start", [refuse, die_at_once])
def test_a_job_that_gets_no_new_thread_waits_for_a_busy_one(start: Callable[..., None]) -> None:
    async def main() -> None:
        may_end = threading.Event()
        busy = asyncio.create_task(in_thread(may_end.wait, 60))
        await asyncio.sleep(0)
        with pytest.MonkeyPatch.context() as patch:
            limit_threads(patch, start)
            waiting = asyncio.create_task(in_thread(abs, -2))
            await asyncio.sleep(0)
            may_end.set()
            assert [await busy, await waiting] == [True, 2]

    asyncio.run(main())


def test_a_server_that_is_refused_every_later_thread_still_works_and_looks_names_up() -> None:
    async def main() -> None:
        tasks.reserve_threads()
        with pytest.MonkeyPatch.context() as patch:
            limit_threads(patch)
            assert await asyncio.gather(*(in_thread(abs, -number) for number in range(9))) == [*range(9)]
            assert await asyncio.get_running_loop().getaddrinfo("127.0.0.1", 1)

    asyncio.run(main())


def test_jobs_that_wait_each_get_a_thread_and_keep_no_buffer_afterwards() -> None:
    async def main() -> None:
        together, buffer = threading.Barrier(4), np.zeros(1)
        await asyncio.gather(*(in_thread(together.wait, 60) for _ in range(4)))
        await in_thread(len, buffer)
        kept = weakref.ref(buffer)
        del buffer
        assert kept() is None

    asyncio.run(main())
