"""Keeps a job on one machine off the network until another host wants it.

An agent whose store is a folder on a local disk holds its address, but listens only on loopback, and hangs an empty
file in the folder as a bell. A container or a client of the exported disk may still have that folder. If it is refused
at the address, it opens the bell, which takes no right to write. The kernel tells the agent, which then listens and
takes the bell down. While a bell hangs, its agent counts as silent and not as gone, so no snapshot is given up for it.
"""

import asyncio
import atexit
import contextlib
import errno
import os
import socket
import threading
from collections.abc import Awaitable, Callable
from functools import cache
from ipaddress import ip_address
from pathlib import Path

from shardline import linux
from shardline.objects import layout
from shardline.objects.mounts import mount_of
from shardline.objects.opening import OPENED_FOLDERS
from shardline.rpc.config import family_of
from shardline.runtime.tasks import first_of, until_readable
from shardline.runtime.threads import ThreadPool

_LOOPBACK = "127.0.0.1"
_RING_SECONDS = 0.02

_shut: set["ShutListener"] = set()
_has_company = threading.Event()
"""Once this process has met another host, all its sockets listen."""
_ringers = ThreadPool(2)
"""A mount that hangs holds up only these."""


class ShutListener(socket.socket):
    """It is bound to the host's address, and its `inside` listens at the same port of loopback."""

    def __init__(self, folder: str, host: str, inside: socket.socket) -> None:
        self.inside, self._folder = inside, Path(folder)
        self._bell: Path | None = None
        with contextlib.ExitStack() as stack:
            stack.enter_context(inside)
            super().__init__(family_of(host))
            stack.callback(super().close)
            self.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            self.bind((host, inside.getsockname()[1]))
            self._watch = linux.inotify_init()
            stack.callback(os.close, self._watch)
            self._woken, self._waker = map(stack.enter_context, socket.socketpair())
            self._resources = stack.pop_all()
        _shut.add(self)
        _hang_bells()

    async def open_when_wanted(self) -> None:
        await first_of(until_readable(self._watch), until_readable(self._woken.fileno()))
        _meet_company()
        self.listen(4096)
        self._take_bell_down()

    def close(self) -> None:
        self._take_bell_down()
        self._resources.close()

    def _hang_bell(self) -> None:
        """If that fails, nobody could ring, so the socket listens at once. It does if its bell is deleted, too."""
        host, port = self.getsockname()[:2]
        self._bell = self._folder / layout.bell(host, port)
        with contextlib.suppress(OSError):
            if mount_of(str(self._folder)).is_local:
                _clear_dead_bells(self._folder, host)
                self._bell.touch()
                return linux.watch_for_opening(self._watch, self._bell)
        return self._waker.close()

    def _take_bell_down(self) -> None:
        _shut.discard(self)
        if self._bell:
            _remove(self._bell)


def may_stay_shut(folder: str) -> bool:
    return not _has_company.is_set() and _is_local(folder)


@cache
def _is_local(folder: str) -> bool:
    """Other stores are made for several hosts. The folder need not exist yet."""
    with contextlib.suppress(OSError):
        return mount_of(str(next(each for each in (Path(folder), *Path(folder).parents) if each.exists()))).is_local
    return False


async def connect(host: str, port: int, dial: Callable[[str], Awaitable[socket.socket]]) -> socket.socket:
    """`dial` connects to that port of a host. If a bell is never answered, this waits until it is cancelled."""
    _hang_bells()  # An agent may start before its store is made, but cannot tell its address before it has called.
    has_bell = bool(OPENED_FOLDERS) and not _is_loopback(host)
    while has_bell:
        with contextlib.suppress(ConnectionRefusedError):
            sock = await dial(host)
            if sock.getsockname()[0] != host:
                _meet_company()
            return sock
        is_own = _is_own(host)
        has_bell = await asyncio.wrap_future(_ringers.submit(_find_bell, layout.bell(host, port), not is_own))
        if has_bell and is_own:
            return await dial(_LOOPBACK)
        await asyncio.sleep(_RING_SECONDS * has_bell)
    return await dial(host)  # The bell may have come down since the refusal.


def _hang_bells() -> None:
    for listener in list(_shut):
        if not listener._bell and os.path.exists(listener._folder / layout.MARKER):
            listener._hang_bell()


@atexit.register
def _take_bells_down() -> None:
    for listener in list(_shut):
        listener._take_bell_down()


def _meet_company() -> None:
    _has_company.set()
    for listener in list(_shut):
        listener._waker.close()


def _find_bell(name: str, rings: bool) -> bool:
    for bell in [Path(folder, name) for folder in list(OPENED_FOLDERS)]:
        with contextlib.suppress(OSError):
            bell.read_bytes() if rings else bell.stat()
            return True
    return False


def _is_loopback(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ip_address(host).is_loopback
    return False


def _is_own(host: str) -> bool:
    with socket.socket(family_of(host), socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))  # This sends nothing, but picks the route.
        return bool(probe.getsockname()[0] == host)


def _clear_dead_bells(folder: Path, host: str) -> None:
    """A killed agent leaves its bells."""
    for bell in folder.glob(layout.bell(host, "[0-9]*")):
        with socket.socket() as probe:
            probe.settimeout(1)
            if probe.connect_ex((_LOOPBACK, int(bell.name.rpartition("-")[2]))) == errno.ECONNREFUSED:
                _remove(bell)


def _remove(bell: Path) -> None:
    with contextlib.suppress(OSError):
        bell.unlink()
