"""Gives the segments of a parked snapshot a margin again, so that it can commit though nodes have left meanwhile.

Repair looks only at checkpoints, and the hosts that uploaded those segments may have freed them.
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import starmap

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.nodes.registry import consult
from shardline.coordinator.upkeep.repair_plan import RepairJob, list_jobs
from shardline.errors import ShardlineError
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, Rebuild
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

log = logging.getLogger(__name__)

_PAUSE_SECONDS = 5.0
"""By then the nodes have listed what they hold, and one that has only restarted is back."""


class Mending:
    def __init__(self, context: LeaderContext, save: SaveId, segments: Sequence[Segment]) -> None:
        self.advanced_at = -math.inf
        """When a fragment was last rebuilt for the first time. So a node that keeps losing it prolongs no wait."""
        self._context = context
        self._save = save
        self._segments = segments
        self._rebuilt: set[Fragment] = set()
        self._avoided: set[str] = set()

    async def run(self) -> None:
        """Rebuild until cancelled. Segments that still have a margin are left to the repair after the commit."""
        registry = self._context.registry
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            listing = partial(list_jobs, self._save, registry.up(), registry.up(), avoided=set(self._avoided))
            queues = defaultdict[str, list[RepairJob]](list)
            for node, job in await consult(registry.nodes.values(), self._save, self._segments, listing):
                if job.margin <= 0:
                    queues[node].append(job)
            await run_all(starmap(self._work, queues.items()), len(queues))

    async def _work(self, node: str, jobs: list[RepairJob]) -> None:
        registry, client = self._context.registry, self._context.client
        for job in jobs:
            (holders,) = registry.name_holders([job.holders])
            request = Rebuild(job.fragment, holders, is_urgent=True)
            try:
                await client.call(registry.named(node), request, Done, silence_seconds=TRANSFER_SECONDS)
            except ShardlineError as error:
                log.warning("%s could not rebuild a fragment of run %r: %s", node, self._save.run, error)
                self._avoided.add(node)
                return
            if job.fragment not in self._rebuilt:
                self._rebuilt.add(job.fragment)
                self.advanced_at = clock.now()
