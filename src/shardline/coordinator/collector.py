"""Has the nodes delete strays: segments in the folder of a committed save that its manifest does not name.

An upload leaves them behind when it gives a segment up, or when its agent dies and another begins again. They would
go with their save, but that may be kept for ever. A commit is final, and so is its manifest: what that does not name
is known to be dead, whoever leads and whatever becomes of the catalog. Nothing else is collected here.
"""

import asyncio
import contextlib
import logging
from collections.abc import Mapping, Sequence

import numpy as np

from shardline.coordinator.census import Census
from shardline.coordinator.fleet import Fleet, ask
from shardline.coordinator.library import Library
from shardline.coordinator.node_state import NodeState
from shardline.errors import ShardlineError
from shardline.format.records import RUN_KEY_PREFIX, Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.storage.holding import unpack_holdings
from shardline.wire.client import Client
from shardline.wire.messages import Done
from shardline.wire.node_api import DropStrays

log = logging.getLogger(__name__)

_PAUSE_SECONDS = 10.0


def find_strays(holdings: Mapping[NodeState, bytes], segments: Sequence[Segment]) -> dict[NodeState, list[int]]:
    nodes, strays = list(holdings), dict[NodeState, list[int]]()
    holders, ids, _ = unpack_holdings(list(holdings.values()))
    is_stray = ~np.isin(ids, np.array([segment.id for segment in segments], np.int64))
    for holder, segment_id in zip(holders[is_stray].tolist(), ids[is_stray].tolist(), strict=True):
        strays.setdefault(nodes[holder], []).append(segment_id)
    return strays


class Collector:
    def __init__(self, client: Client, fleet: Fleet, library: Library) -> None:
        self._client = client
        self._fleet = fleet
        self._library = library
        self._seen: dict[SaveId, int] = {}
        self._clean: dict[SaveId, int] = {}
        """The version of each checkpoint's holdings in the last round, and when they last had no strays."""

    async def run(self) -> None:
        """A checkpoint is left alone while it is changing, as it does after its commit and during its repair."""
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            checkpoints, before = dict(self._library.checkpoints()), self._seen
            self._seen = {save: self._fleet.version_of(save) for save in checkpoints}
            self._clean = {save: version for save, version in self._clean.items() if save in checkpoints}
            for save, version in self._seen.items():
                if before.get(save) == version != self._clean.get(save) and self._fleet.is_listed(save):
                    await asyncio.sleep(0)
                    with contextlib.suppress(ShardlineError):  # the manifest is out of reach, or has been retired
                        if await self._collect(save, checkpoints[save]):
                            self._clean[save] = version

    async def _collect(self, save: SaveId, checkpoint: Checkpoint) -> bool:
        """Return whether there was nothing to collect."""
        census = await self._library.census(save)
        holdings = {node: node.holdings[save] for node in self._fleet.nodes.values() if save in node.holdings}
        if not (strays := await ask(census, lambda each: find_strays(holdings, each.segments))):
            return True
        # A wrong list of segments would make a stray of everything, so there must be two signs that it is right.
        is_committed_list = tuple(census.segments[: len(checkpoint.manifest)]) == checkpoint.manifest
        if is_committed_list and await ask(census.among(self._fleet.up()), Census.tolerance) >= 1:
            for node, ids in strays.items():
                note = self._fleet.notes[RUN_KEY_PREFIX + save.run]
                if node.is_writable and node.holds(note):
                    with contextlib.suppress(ShardlineError):  # the next round tries again
                        await self._client.call(node.address, DropStrays(save, note.version, note.term_id, ids), Done)
                        log.info("%s has deleted %d stray segments of run %r", node.name, len(ids), save.run)
        return False
