"""A worker's own account of what a restore has filled, so that a message that is lost cannot go unnoticed."""

import numpy as np

from shardline.errors import ShardlineError
from shardline.plan.boxes import Ints, expand
from shardline.plan.restore.fetches import BlockRun, RunSet
from shardline.plan.restore.pieces import Pieces
from shardline.plan.restore.strips import Strips
from shardline.protocol.agent_api import BlocksReady, PlanId, RestorePlan


class Receipts:
    """Counts the bytes of each box.

    A new series of plans may bring some bytes again, and counting those twice could hide others that never came. So
    each series is counted from nothing, and names what it leaves out, which must be among what was copied before.
    """

    def __init__(self, boxes: int) -> None:
        self.runs: list[BlockRun] = []
        """The addresses in the save that have been copied, in any series."""
        self._plan: PlanId | None = None
        self._earlier = RunSet([])
        self._bytes = np.zeros(boxes, np.int64)
        self._ranges: list[tuple[int, int]] = []
        """The present plan's addresses that have been copied, and are not counted yet."""

    def begin(self, plan: RestorePlan, pieces: Pieces) -> None:
        if plan.id.number:
            self.require_plan(PlanId(plan.id.series, plan.id.number - 1))
            self._count()
        else:
            self._bytes[:], self._earlier = 0, RunSet(self.runs)
        if not self._earlier.covers(plan.spared_runs):
            raise ShardlineError("The agent's plan leaves out blocks that this worker has not copied.")
        self._plan, self._pieces, self._ranges = plan.id, pieces, list(plan.spared_ranges)

    def require_plan(self, plan: PlanId | None) -> None:
        if plan != self._plan:
            raise ShardlineError("One of the agent's plans has not reached this worker.")

    def add(self, fill: BlocksReady) -> None:
        self._ranges += [(placed.start, placed.stop) for placed in fill.ranges]
        self.runs += fill.runs

    def bytes_by_box(self) -> Ints:
        self._count()
        return self._bytes

    def _count(self) -> None:
        if not self._ranges:
            return
        pieces, (start, stop) = self._pieces, np.array(RunSet(self._ranges).runs, np.int64).T
        first = np.searchsorted(stop, pieces.address, "right")
        row, run = expand(first, np.searchsorted(start, pieces.ends()) - first)
        found = pieces[row]
        strips = Strips(run, found.address, found.itemsize, found.counts, found.strides)
        np.add.at(self._bytes, found.box, strips.bytes_before(stop[run]) - strips.bytes_before(start[run]))
        self._ranges = []
