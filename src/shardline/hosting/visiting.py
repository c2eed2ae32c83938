"""What a verb needs of a run whose job may be running."""

import contextlib

from shardline.catalog.run_log import RunLog
from shardline.errors import AuthenticationError, StorageError, UnavailableError
from shardline.hosting import door
from shardline.hosting.seats import unpack_seat
from shardline.limits import CONTROL_SECONDS
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import format_store

_HAIL_SECONDS = 1.5


async def reach_leader(objects: Objects, run: str) -> LeaderClient | None:
    """Return None if no leader answers, or if this process may not write the run. Close the result's `client`."""
    if seat := unpack_seat((await RunLog(objects, run).newest()).seat):
        with contextlib.suppress(UnavailableError, AuthenticationError, StorageError):
            if (await door.hail(seat, _HAIL_SECONDS)).is_stuck:
                return None
            token = await door.knock(objects, run, seat, CONTROL_SECONDS)
            return LeaderClient(Client(token), format_store([seat.address]))
    return None


async def clear(objects: Objects, run: str) -> None:
    """Remove the small objects that killed agents have left."""
    await objects.delete_folder(layout.proofs(run))
    await objects.delete_folder(layout.readers(run))
    await objects.delete_folder(layout.hosts(run))
