"""Lets an agent whose key a bucket refuses commit a dead job's snapshot with the key of that job's restart.

Workers with a new key start another agent on the host. That one lends the key, but only to a process that could read
it from its environment anyway. The borrower uses it for that run alone, and never while it has a worker of the run.
"""

import asyncio
import contextlib
import hashlib
import logging
import socket
from collections.abc import Callable, Collection

import msgspec

from shardline.agent.launch import HostLaunch
from shardline.errors import ShardlineError
from shardline.limits import CONTROL_SECONDS, KIB
from shardline.objects.borrowing import Borrowing
from shardline.objects.opening import open_objects
from shardline.rpc.host_channel import unix_socket
from shardline.rpc.host_proof import could_read_our_token
from shardline.runtime.tasks import TaskScope, first_of

log = logging.getLogger(__name__)

_LOOK_SECONDS = 1.0
_KEY_BYTES_MAX = 128 * KIB


class KeyLoans:
    def __init__(self, store: str, variables: dict[str, str], place: str) -> None:
        """`place` is the same for the agents of one user, host, bucket and endpoint."""
        self.objects = Borrowing(open_objects(store, variables=variables))
        self._key, self._place = msgspec.msgpack.encode(variables), place

    async def run(self, launches: Collection[HostLaunch]) -> None:
        """`launches` is a live view of the agent's."""

        def is_stranded(run: str) -> bool:
            of_run = [each for each in launches if each.id.run == run]
            return self.objects.was_refused and bool(of_run) and not any(each.present() for each in of_run)

        self.objects.may_borrow = is_stranded
        background, borrowing = TaskScope(), dict[str, asyncio.Task[None]]()
        try:
            while True:
                borrowing = {run: task for run, task in borrowing.items() if not task.done()}
                for launch in launches:
                    if is_stranded(run := launch.id.run) and run not in borrowing:
                        borrowing[run] = background.spawn(self._borrow_while(is_stranded, run))
                    elif any(each.member.epoch and not each.member.read_only for each in launch.present()):
                        self._lend(run)
                await asyncio.sleep(_LOOK_SECONDS)
        finally:
            await background.close()

    def _lend(self, run: str) -> None:
        with contextlib.suppress(OSError), unix_socket() as sock:  # as a rule, nobody listens
            sock.setblocking(False)
            sock.connect(self._address(run))
            if could_read_our_token(sock):
                sock.send(self._key, socket.MSG_NOSIGNAL)

    async def _borrow_while(self, is_stranded: Callable[[str], bool], run: str) -> None:
        async def until_needless() -> None:
            while is_stranded(run):
                await asyncio.sleep(_LOOK_SECONDS)

        try:
            with contextlib.suppress(OSError), unix_socket() as listener:  # another agent may be borrowing first
                listener.setblocking(False)
                listener.bind(self._address(run))
                listener.listen()
                await first_of(self._take_keys(listener, run), until_needless())
        finally:
            self.objects.lent.pop(run, None)

    async def _take_keys(self, listener: socket.socket, run: str) -> None:
        loop = asyncio.get_running_loop()
        while True:
            sock, _ = await loop.sock_accept(listener)
            with sock, contextlib.suppress(OSError, msgspec.DecodeError, ShardlineError):
                if could_read_our_token(sock):
                    key = await asyncio.wait_for(loop.sock_recv(sock, _KEY_BYTES_MAX), CONTROL_SECONDS)
                    if key != self._key and run not in self.objects.lent:
                        variables = msgspec.msgpack.decode(key, type=dict[str, str])
                        self.objects.lent[run] = open_objects(self.objects.address, variables=variables)
                        log.info("The bucket has refused this agent's key, so it uses a restart's for run %r", run)

    def _address(self, run: str) -> str:
        return f"\0shardline-loan-{hashlib.sha256(repr((self._place, run)).encode()).hexdigest()[:32]}"
