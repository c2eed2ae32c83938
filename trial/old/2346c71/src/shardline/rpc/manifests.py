"""Reads a manifest from the leader, by pages."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shardline.errors import PinExpiredError, UnavailableError
from shardline.format.manifest import ManifestHeader, read_tensor_pages
from shardline.format.records import Checkpoint, SaveId
from shardline.plan.boxes import Ints, Tensor
from shardline.protocol.coordinator_api import (
    Find,
    Found,
    GetListings,
    GetManifestHeader,
    GetPages,
    ManifestHeaderReply,
    Pages,
)
from shardline.rpc.client import LeaderClient

T = TypeVar("T")

_LOOKS_MAX = 10
KEYS_AT_ONCE = 1 << 18
"""A host that restores by columns what was saved by rows wants every bucket, which may not fit in one request."""


async def look_at(
    leader: LeaderClient, run: str, step: int | None, look: Callable[[Checkpoint, SaveId], Awaitable[T]]
) -> T:
    """Look at a step, by default the latest. Nothing is pinned, so start over if it is retired meanwhile."""
    for _ in range(_LOOKS_MAX):
        checkpoint = (await leader.call(Find(run, step), Found)).checkpoint
        with contextlib.suppress(PinExpiredError):
            return await look(checkpoint, SaveId(run, checkpoint.serial))
    raise UnavailableError(f"Run {run!r} retires its checkpoints faster than they can be looked at. Try again.")


async def get_manifest_header(leader: LeaderClient, save: SaveId) -> ManifestHeader:
    return (await leader.call(GetManifestHeader(save), ManifestHeaderReply)).header


async def get_pages(leader: LeaderClient, save: SaveId, numbers: list[int]) -> dict[int, bytes]:
    return dict(zip(numbers, (await leader.call(GetPages(save, numbers), Pages)).pages, strict=True))


async def get_listings(leader: LeaderClient, save: SaveId, keys: Ints) -> list[bytes]:
    pages = []
    for first in range(0, len(keys), KEYS_AT_ONCE):
        request = GetListings(save, keys[first : first + KEYS_AT_ONCE].astype("<i8").tobytes())
        pages += (await leader.call(request, Pages)).pages
    return list(dict.fromkeys(pages))  # one page can come in two replies


async def list_tensors(leader: LeaderClient, save: SaveId) -> list[Tensor]:
    header = await get_manifest_header(leader, save)
    pages = await get_pages(leader, save, list(range(len(header.first_names))))
    return read_tensor_pages(pages).tensors
