"""Reads a manifest from the leader, by pages."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

import msgspec
import numpy as np

from shardline.errors import PinExpiredError, UnavailableError
from shardline.format.manifest import FIGURES_PAGE, SECTIONS_PER_PAGE, SEGMENT_PAGES, Root, read_tensor_pages, rows_with
from shardline.format.parsing import parse
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.plan.boxes import Ints, Tensor
from shardline.protocol.query_api import Find, Found
from shardline.protocol.restore_api import GetManifestHeader, GetPages, ManifestHeaderReply, Pages
from shardline.rpc.client import LeaderClient

T = TypeVar("T")
Named = int | Literal["sound"] | None
"""A step, the newest that has no NaN, or None for the latest."""

_LOOKS_MAX = 10
PAGES_AT_ONCE = 1024
"""A host that restores by columns what was saved by rows wants every page, which may not fit in one reply."""
_SEGMENT_PAGE = msgspec.msgpack.Decoder(dict[int, Segment])


def find(run: str, step: Named) -> Find:
    return Find(run, None, is_sound=True) if step == "sound" else Find(run, step)


async def look_at(leader: LeaderClient, run: str, step: Named, look: Callable[[Checkpoint, SaveId], Awaitable[T]]) -> T:
    """Look at a step, by default the latest. Nothing is pinned, so start over if it is retired meanwhile."""
    for _ in range(_LOOKS_MAX):
        checkpoint = (await leader.call(find(run, step), Found)).checkpoint
        with contextlib.suppress(PinExpiredError):
            return await look(checkpoint, SaveId(run, checkpoint.serial))
    raise UnavailableError(f"Run {run!r} retires its checkpoints faster than they can be looked at. Try again.")


async def get_manifest_header(leader: LeaderClient, save: SaveId) -> Root:
    return (await leader.call(GetManifestHeader(save), ManifestHeaderReply)).header


async def get_pages(leader: LeaderClient, save: SaveId, numbers: list[int]) -> dict[int, bytes]:
    pages = []
    for first in range(0, len(numbers), PAGES_AT_ONCE):
        pages += (await leader.call(GetPages(save, numbers[first : first + PAGES_AT_ONCE]), Pages)).pages
    return dict(zip(numbers, pages, strict=True))


async def get_figures(leader: LeaderClient, save: SaveId) -> bytes:
    return (await get_pages(leader, save, [FIGURES_PAGE]))[FIGURES_PAGE]


async def get_listings(leader: LeaderClient, save: SaveId, root: Root, keys: Ints) -> list[bytes]:
    return list((await get_pages(leader, save, root.pages_of_keys(keys))).values())


async def get_segments(leader: LeaderClient, save: SaveId, sections: list[tuple[int, int]]) -> dict[int, Segment]:
    """Return those that these ranges of sections are in, by their first sections."""
    spans = (range(first // SECTIONS_PER_PAGE, -(-stop // SECTIONS_PER_PAGE)) for first, stop in sections)
    pages = await get_pages(leader, save, sorted({SEGMENT_PAGES + number for span in spans for number in span}))
    listed: dict[int, Segment] = {}
    for page in pages.values():
        listed |= parse(_SEGMENT_PAGE, page)
    firsts = np.fromiter(listed, np.int64)
    return {first: listed[first] for first in firsts[rows_with(firsts, sections)].tolist()}


async def get_tensor_pages(leader: LeaderClient, save: SaveId) -> tuple[list[str], list[bytes]]:
    """Return the first name on each too."""
    first_names = (await get_manifest_header(leader, save)).first_names
    return first_names, list((await get_pages(leader, save, list(range(len(first_names))))).values())


async def list_tensors(leader: LeaderClient, save: SaveId) -> list[Tensor]:
    return read_tensor_pages(dict(enumerate((await get_tensor_pages(leader, save))[1]))).tensors
