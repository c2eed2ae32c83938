"""An event loop on virtual time, with processes that can be paused and killed, and threads that take turns.

Nothing here depends on the real clock or on the order in which the kernel runs threads, so a seed replays exactly.
"""

import asyncio
import contextvars
import heapq
import itertools
import math
import sys
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from random import Random
from typing import Any, TypeVar
from unittest.mock import patch

from shardline.runtime import clock, memory

T = TypeVar("T")

_STUCK_THREAD_SECONDS = 300
_CALLS_AT_ONE_INSTANT_MAX = 1_000_000
_AVAILABLE_KIB = 64 << 20
"""Workers and agents look at their host's free memory. The real machine's would change the story of a seed."""


class Killed(BaseException):
    """Unwinds a thread whose process has died."""


class Call:
    """Stands in for both `asyncio.Handle` and `asyncio.TimerHandle`."""

    __slots__ = "arguments", "callback", "context", "is_cancelled"

    def __init__(self, callback: Callable[..., object], arguments: Any, context: contextvars.Context) -> None:
        self.callback, self.arguments, self.context, self.is_cancelled = callback, arguments, context, False

    def cancel(self) -> None:
        self.is_cancelled = True

    def cancelled(self) -> bool:
        return self.is_cancelled


class _Task(asyncio.Task[Any]):
    """Sets of tasks would otherwise be walked in the order of their addresses, which differs from run to run."""

    def __init__(self, job: Coroutine[Any, Any, Any], loop: Any, number: int) -> None:
        self._number = number
        self.process = clock.CURRENT.get()
        super().__init__(job, loop=loop)

    def __hash__(self) -> int:
        return self._number


class Loop:
    """The part of `asyncio.AbstractEventLoop` that tasks, futures and timeouts use. It has no sockets."""

    def __init__(self, seed: int) -> None:
        self.now = 0.0
        self.random = Random(seed)
        self.on_error: Callable[[BaseException], None] = _raise
        """Is given what a callback raises."""
        self.thread: Thread | None = None
        """The simulated thread that is running, if any."""
        self._numbers = itertools.count(1)
        self._ready: deque[Call] = deque()
        self._timers: list[tuple[float, int, Call]] = []
        self._tasks: list[_Task] = []
        self._threads: list[Thread] = []
        self._idle_threads: list[Thread] = []
        self._processes: list[Process] = []
        self.outside = Process(self, "world")
        """Runs the scenario and the wires. It never fails."""

    def run(self, main: Coroutine[Any, Any, T]) -> T:
        """Run `main`, and then end every process. A loop runs only once."""
        asyncio._set_running_loop(self)  # type: ignore[arg-type]
        hooks = sys.get_asyncgen_hooks()
        sys.set_asyncgen_hooks(finalizer=lambda _: None)  # what a killed process has left behind must not run
        try:
            task = self.outside.spawn(main)
            no_limits: dict[str, Any] = dict.fromkeys(["_free_in_cgroups", "_free_to_commit"], lambda _: math.inf)
            with patch.multiple(memory, _sum_of=lambda *_: _AVAILABLE_KIB, _free_on_devices=lambda _: 0, **no_limits):
                while not task.done():
                    self._turn()
            return task.result()
        finally:
            with patch("sys.unraisablehook"):  # a killed task's nested `finally` blocks cannot wait
                self._shut_down()
            sys.set_asyncgen_hooks(*hooks)
            asyncio._set_running_loop(None)

    def time(self) -> float:
        return self.now

    def call_soon(self, callback: Callable[..., object], *arguments: Any, context: Any = None) -> Call:
        self._ready.append(
            call := Call(callback, arguments, contextvars.copy_context() if context is None else context)
        )
        return call

    def call_later(self, seconds: float, callback: Callable[..., object], *arguments: Any, context: Any = None) -> Call:
        return self.call_at(self.now + seconds, callback, *arguments, context=context)

    def call_at(self, when: float, callback: Callable[..., object], *arguments: Any, context: Any = None) -> Call:
        call = Call(callback, arguments, contextvars.copy_context() if context is None else context)
        # A real clock moves on while code runs. Without that, a wait for the last rounding error would never end.
        heapq.heappush(self._timers, (max(when, self.now + 1e-6), next(self._numbers), call))
        return call

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)  # type: ignore[arg-type]

    def create_task(self, job: Coroutine[Any, Any, T], **_: object) -> asyncio.Task[T]:
        # Kept, since collecting a killed task would run its `finally` blocks, at a time that no seed decides.
        self._tasks.append(task := _Task(job, self, next(self._numbers)))
        return task

    def run_in_executor(self, _: object, function: Callable[..., T], *arguments: Any) -> asyncio.Future[T]:
        future = self.create_future()
        self.call_later(self.random.expovariate(5000), self._start_thread, future, function, arguments)
        return future

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only the garbage collector calls this, about results that nobody has looked at."""

    def resume(self, calls: list[Call]) -> None:
        self._ready.extend(calls)

    def tasks_of(self, process: "Process") -> list[asyncio.Task[Any]]:
        """Those that have not ended."""
        self._tasks = [task for task in self._tasks if not task.done()]
        return [task for task in self._tasks if task.process is process]

    def forget_finished(self) -> None:
        """Free the tasks that have ended and the timers that were cancelled. A run of a million requests needs this."""
        self._tasks = [task for task in self._tasks if not task.done()]
        self._timers[:] = sorted(timer for timer in self._timers if not timer[2].is_cancelled)

    def _start_thread(self, future: asyncio.Future[Any], function: Callable[..., object], arguments: Any) -> None:
        if not self._idle_threads:
            self._threads.append(Thread(self, self._idle_threads))
        self._idle_threads.pop().begin(future, function, arguments)

    def _turn(self) -> None:
        ready, timers, process_of = self._ready, self._timers, clock.CURRENT
        if not ready:
            self.now, _, call = heapq.heappop(timers)
            ready.append(call)
        for _ in range(_CALLS_AT_ONE_INSTANT_MAX):
            if not ready:
                return
            if (call := ready.popleft()).is_cancelled:
                continue
            process: Any = call.context[process_of]
            if process.is_running:
                try:
                    call.context.run(call.callback, *call.arguments)
                except Exception as error:
                    self.on_error(error)
            elif process.is_alive:
                process.held.append(call)
        raise RuntimeError(f"{process.name} spins without ever waiting, in {call.callback}")

    def _shut_down(self) -> None:
        for process in self._processes:
            process.kill()
        for thread in self._threads:
            thread.end()
        for task in self._tasks:
            for _ in range(100):  # a `finally` block may wait for something, and must then be interrupted again
                try:
                    self.outside.context.run(task.get_coro().close)
                except (Exception, BaseExceptionGroup):
                    continue
                break


def _raise(error: BaseException) -> None:
    raise error


class Thread:
    """A real thread, which runs only while the loop waits for it. So blocking code can wait on virtual time."""

    def __init__(self, loop: Loop, idle: list["Thread"]) -> None:
        self._loop, self._idle = loop, idle
        self._its_turn, self._our_turn = threading.Lock(), threading.Lock()
        self._its_turn.acquire()
        self._our_turn.acquire()
        self._job: Callable[[], None] | None = None
        self._is_ending = False
        self._real = threading.Thread(target=self._work, daemon=True)
        self._real.start()
        idle.append(self)

    def begin(self, future: asyncio.Future[Any], function: Callable[..., object], arguments: Any) -> None:
        def job() -> None:
            try:
                result = function(*arguments)
            except Exception as error:
                if not future.done():
                    future.set_exception(error)
            else:
                if not future.done():
                    future.set_result(result)

        context = contextvars.copy_context()
        self._job = lambda: context.run(job)
        self.run()

    def run(self) -> None:
        """On the loop: let the thread go on until it blocks or is done."""
        self._loop.thread = self
        self._its_turn.release()
        if not self._our_turn.acquire(timeout=_STUCK_THREAD_SECONDS):
            raise SystemExit("A thread waits for something real. Use `runtime.lock` and `runtime.sleep`.")
        self._loop.thread = None

    def block(self) -> None:
        """On the thread: return once the loop has called `run` again."""
        if not self._is_ending:
            self._our_turn.release()
            self._its_turn.acquire()
        if self._is_ending:
            raise Killed

    def end(self) -> None:
        self._is_ending = True
        self._its_turn.release()
        self._real.join()

    def _work(self) -> None:
        try:
            self._its_turn.acquire()
            while self._job and not self._is_ending:
                self._job()
                self._idle.append(self)
                self.block()
        except Killed:
            pass


class _Lock:
    def __init__(self, process: "Process") -> None:
        self._process, self._is_held = process, False
        self._waiting: deque[Thread] = deque()

    def __enter__(self) -> None:
        while self._is_held:
            thread = self._process.loop.thread
            assert thread, "the event loop waits for a lock that a thread holds"
            self._waiting.append(thread)
            thread.block()
        self._is_held = True

    def __exit__(self, *_: object) -> None:
        self._is_held = False
        if self._waiting:
            self._process.loop.call_soon(self._waiting.popleft().run)


class Process(clock.Runtime):
    """Owns every task, timer and thread that is started inside it. A killed one runs no further line of code."""

    def __init__(self, loop: Loop, name: str, machine: str = "", clock_offset: float = 0) -> None:
        self.loop, self.name, self.machine = loop, name, machine or name
        self.random = Random(loop.random.getrandbits(64))
        self.is_alive = self.is_running = True
        self.held: list[Call] = []
        """What came due while it was paused."""
        self.on_death: list[Callable[[], None]] = []
        self.context = contextvars.Context()
        self.context.run(clock.CURRENT.set, self)
        self._clock_offset = clock_offset
        loop._processes.append(self)

    def spawn(self, job: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self.context.copy().run(self.loop.create_task, job)

    def pause(self) -> None:
        self.is_running = False

    def resume(self) -> None:
        self.is_running, held, self.held = self.is_alive, self.held, []
        self.loop.resume(held)

    def kill(self) -> None:
        self.is_alive = self.is_running = False
        while self.on_death:
            self.on_death.pop()()

    def now(self) -> float:
        return self.loop.now + self._clock_offset

    def calendar_time(self) -> float:
        return 1.8e9 + self.now()

    def sleep(self, seconds: float, unless: threading.Event | None = None) -> None:
        """Code that blocks the event loop itself takes no virtual time."""
        if thread := self.loop.thread:
            self.loop.call_later(seconds, thread.run)
            thread.block()
        elif not self.is_alive:
            raise Killed

    def lock(self) -> _Lock:
        return _Lock(self)
