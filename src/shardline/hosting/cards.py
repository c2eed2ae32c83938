"""An agent that finds a dead one's parts leaves its address in the storage, since no record has it.

That takes one write and no leader. A leader reads these cards before it gives a snapshot up.
"""

import contextlib
import hashlib

from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.protocol.coordinator_api import LaunchId


class Card:
    def __init__(self, objects: Objects, launch: LaunchId) -> None:
        self._objects, self._launch = objects, launch
        self._name, self._is_left = "", False

    async def leave(self, address: str) -> None:
        """The address is in the name, so that one listing gives those of all hosts."""
        if not self._is_left:
            self._name = f"{layout.hosts(self._launch.run)}/{_prefix(self._launch)}{address.encode().hex()}"
            with contextlib.suppress(AuthenticationError, StorageError):  # it may still have a leader's token
                self._is_left = await self._objects.create(self._name, address.encode())

    async def withdraw(self) -> None:
        if self._name:
            with contextlib.suppress(ShardlineError):
                await self._objects.delete([self._name])


async def addresses_left(objects: Objects, launch: LaunchId) -> set[str]:
    addresses, prefix = set(), _prefix(launch)
    for name in (await objects.list(layout.hosts(launch.run))).sizes:
        if name.startswith(prefix):
            with contextlib.suppress(ValueError):
                addresses.add(bytes.fromhex(name.removeprefix(prefix)).decode())
    return addresses


def _prefix(launch: LaunchId) -> str:
    return f"{hashlib.sha256(launch.token.encode()).hexdigest()[:32]}-"
