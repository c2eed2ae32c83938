"""Says when a worker that has had SIGTERM, or a process that is exiting, may go. Its host may be taken away then."""

import asyncio
import contextlib
import logging
import socket
from collections import Counter
from collections.abc import Callable, Iterable

from shardline.agent import calls
from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.worker_channel import Messages
from shardline.errors import ShardlineError
from shardline.limits import NOTICE_SECONDS, RETRY_SECONDS
from shardline.protocol.coordinator_api import OnNotice
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock, supervisor
from shardline.runtime.tasks import first_of

log = logging.getLogger(__name__)

PROGRESS, GO_ON = b".", b"!"
"""What a process that waits may hear. native/notice.c has them too."""
_PROGRESS_SECONDS = 0.25


def note_notice(launch: HostLaunch, workers: Iterable[Worker]) -> None:
    """Have each newest snapshot committed from now on. The workers go on, as their own handlers say."""
    for worker in workers:
        worker.member.is_noticed |= not worker.member.read_only
    launch.saves.mover.act()  # The local disk must not wait for a leader.
    launch.report_status(urgently=True)


class Notices:
    def __init__(
        self, launches: Callable[[], Iterable[HostLaunch]], on_change: Callable[[], None], hosts_its_store: bool
    ) -> None:
        self._launches, self._on_change, self._hosts_its_store = launches, on_change, hosts_its_store
        self._held = Counter[HostLaunch]()
        """How many processes wait for each launch."""
        self._pauses = 0

    def __bool__(self) -> bool:
        return bool(self._held or self._pauses)

    def covers(self, launch: HostLaunch) -> bool:
        """Whether some process waits until this launch's work is safe."""
        return any(_goes_with(launch, each) for each in self._held)

    def note_for_the_supervised(self) -> None:
        """Other jobs may share this agent, and have had no notice."""
        for launch in self._launches():
            if workers := [each for each in launch.present() if supervisor.has_had_notice(each.supervisor)]:
                note_notice(launch, workers)

    async def pause(self, launch: HostLaunch, worker: Worker, end: SharedMemory) -> None:
        """Keep a worker that has had SIGTERM in its launch, and let it run while the job lacks a whole snapshot."""

        def answer() -> OnNotice:
            return launch.view.on_notice if launch.view and not (launch.trouble or worker.member.left) else "die"

        def note(is_paused: bool) -> None:
            worker.is_paused = is_paused
            launch.note_notice(worker)

        self._pauses += 1
        try:
            with contextlib.suppress(OSError), socket.socket(fileno=end.detach()) as sock:
                note(is_paused=True)
                while answer() == "wait":
                    answered = self._until(launch, lambda: answer() != "wait")
                    await first_of(answered, self._tell_of_progress(launch, sock))
                if answer() == "go on":
                    log.info("Rank %d of %r goes on until a snapshot is whole", worker.member.rank, launch.id.run)
                    note(is_paused=False)
                    sock.send(GO_ON, socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
                    await self._until(launch, lambda: answer() != "go on")
        finally:
            self._pauses -= 1

    async def hold(self, launch: HostLaunch, messages: Messages) -> None:
        """Return once the worker, which the launch has removed, may die or has died."""
        launch.report_status(urgently=True)
        await first_of(self._make_safe(launch), _until_silent(messages))

    async def keep_tie(self, launch: HostLaunch, worker: Worker, end: SharedMemory) -> None:
        """Hang up once the process at the other end need not wait for this worker's launch. See runtime/ties.py."""

        async def until_needless() -> None:
            await launch.changed.until(lambda: not launch.present(), None)
            await self._until(launch, lambda: launch not in self._launches() and self._is_safe(launch))

        async def serve_exit() -> None:
            if await loop.sock_recv(tie, 1):
                await launch.changed.until(lambda: worker.member.left, RETRY_SECONDS)  # its last words may be unread
                await first_of(self._make_safe(launch), loop.sock_recv(tie, 1), self._tell_of_progress(launch, tie))

        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError), socket.socket(fileno=end.detach()) as tie:
            tie.setblocking(False)
            await first_of(until_needless(), serve_exit())

    async def _tell_of_progress(self, launch: HostLaunch, waiter: socket.socket) -> None:
        """Never return. Each word gives the waiter `NOTICE_SECONDS` more, up to `save_deadline` in all."""
        seconds = max((each.member.save_deadline for each in launch.workers.values()), default=0)
        until = clock.now() + seconds - NOTICE_SECONDS
        while True:
            launches = [each for each in self._launches() if _goes_with(each, launch)]
            if clock.now() < until and any(map(_is_being_made_safe, launches)):
                with contextlib.suppress(OSError):
                    waiter.send(PROGRESS, socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
            await asyncio.sleep(_PROGRESS_SECONDS)

    async def _make_safe(self, launch: HostLaunch) -> None:
        if not self._is_safe(launch):
            log.info("A process of run %r is ending, and waits until this host's work is safe", launch.id.run)
        self._held[launch] += 1
        try:
            self._on_change()
            await self._until(launch, lambda: self._is_safe(launch))
            if self._hosts_its_store and launch in self._launches():
                with contextlib.suppress(ShardlineError):
                    await calls.await_end(launch.context, launch)
        finally:
            self._held -= Counter([launch])
            self._on_change()

    def _is_safe(self, launch: HostLaunch) -> bool:
        return all(each.saves.is_safe() for each in self._launches() if _goes_with(each, launch))

    async def _until(self, launch: HostLaunch, condition: Callable[[], bool]) -> None:
        while not await launch.changed.until(condition, RETRY_SECONDS):  # other launches' news does not wake it
            pass


def _is_being_made_safe(launch: HostLaunch) -> bool:
    """A host whose own upload is done counts too, since it may have the leader or a mirror."""
    view = launch.view
    is_committing = view is not None and view.upload is not None and not (launch.trouble or view.hindrance)
    return is_committing or any(part.writing for part in launch.saves.parts())


def _goes_with(launch: HostLaunch, noticed: HostLaunch) -> bool:
    """A job may have resumed from an earlier launch's snapshot, which is still only in memory."""
    return launch is noticed or (launch.id.run == noticed.id.run and not launch.present())


async def _until_silent(messages: Messages) -> None:
    """The worker's other threads may still run, but nothing that they say counts."""
    async for _ in messages:
        pass
