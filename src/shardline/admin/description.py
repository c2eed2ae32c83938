"""Describes one checkpoint: its size, how its save went, and how each tensor is cut."""

from collections.abc import Callable

import msgspec

from shardline.admin.report.contents import ContentsEntry, list_entries
from shardline.admin.report.stragglers import headline, slowest_hosts
from shardline.format.records import Checkpoint, NaNs, Parent, SaveId
from shardline.format.timeline import HostLane, Timeline, unpack_timeline
from shardline.protocol.query_api import Describe, Described
from shardline.rpc.client import LeaderClient
from shardline.rpc.manifests import Named, look_at
from shardline.state.tree import is_hidden

_SLOWEST = 3


class Timings(msgspec.Struct):
    stall_seconds: float
    """The longest local copy. A worker that saved with `overlap` did not wait for it."""
    commit_seconds: float
    """From the first call to `save` until the commit began."""
    hosts: int
    slowest_hosts: list[HostLane]
    headline: str


class Shown(msgspec.Struct, omit_defaults=True):
    run: str
    step: int
    bytes: int
    world_size: int
    segments: dict[str, int]
    """How many there are of each code, such as "4+2"."""
    timings: Timings | None
    tensors: list[ContentsEntry]
    own_bytes: int
    """The part of `bytes` that is in none of the program's entries: the tree, and an import's side files."""
    parent: Parent | None = None
    """What the run has started from."""
    sound: bool = True
    nans: NaNs | None = None
    """What keeps it from being sound."""


async def describe(leader: LeaderClient, run: str, step: Named, is_wanted: Callable[[str], bool]) -> Shown:
    async def look(checkpoint: Checkpoint, save: SaveId) -> Shown:
        described = await leader.call(Describe(save), Described)
        entries = await list_entries(leader, save, lambda name: is_wanted(name) or is_hidden(name))
        own = sum(each.bytes for each in entries if is_hidden(each.name))
        entries = [each for each in entries if not is_hidden(each.name)]
        timings = _timings(unpack_timeline(described.timeline)) if described.timeline else None
        size, ranks = checkpoint.size, checkpoint.world_size
        shown = Shown(run, checkpoint.step, size, ranks, described.codes, timings, entries, own, described.parent)
        shown.sound, shown.nans = not checkpoint.nans, checkpoint.nans
        return shown

    return await look_at(leader, run, step, look)


def _timings(timeline: Timeline) -> Timings:
    slowest = slowest_hosts(timeline, _SLOWEST)
    return Timings(timeline.longest_copy_seconds, timeline.seconds, len(timeline.hosts), slowest, headline(timeline))
