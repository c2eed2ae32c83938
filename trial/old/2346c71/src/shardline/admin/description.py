"""Describes one checkpoint: its size, how its save went, and how each tensor is cut."""

from collections.abc import Callable

import msgspec

from shardline.admin.report.contents import ContentsEntry, list_entries
from shardline.admin.report.stragglers import headline, slowest_hosts
from shardline.format.records import Checkpoint, SaveId
from shardline.format.timeline import HostLane, Timeline, unpack_timeline
from shardline.protocol.coordinator_api import Describe, Described
from shardline.rpc.client import LeaderClient
from shardline.rpc.manifests import look_at

_SLOWEST = 3


class Timings(msgspec.Struct):
    stall_seconds: float
    """The longest local copy. A worker that saved with `overlap` did not wait for it."""
    commit_seconds: float
    """From the first call to `save` until the commit began."""
    hosts: int
    slowest_hosts: list[HostLane]
    headline: str


class Shown(msgspec.Struct):
    run: str
    step: int
    bytes: int
    world_size: int
    segments: dict[str, int]
    """How many there are of each code, such as "4+2"."""
    timings: Timings | None
    tensors: list[ContentsEntry]


async def describe(leader: LeaderClient, run: str, step: int | None, is_wanted: Callable[[str], bool]) -> Shown:
    async def look(checkpoint: Checkpoint, save: SaveId) -> Shown:
        described = await leader.call(Describe(save), Described)
        entries = await list_entries(leader, save, is_wanted)
        timings = _timings(unpack_timeline(described.timeline)) if described.timeline else None
        return Shown(run, checkpoint.step, checkpoint.size, checkpoint.world_size, described.codes, timings, entries)

    return await look_at(leader, run, step, look)


def _timings(timeline: Timeline) -> Timings:
    slowest = slowest_hosts(timeline, _SLOWEST)
    return Timings(timeline.longest_copy_seconds, timeline.seconds, len(timeline.hosts), slowest, headline(timeline))
