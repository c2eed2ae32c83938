"""Before its large read, each rank reads a few small values aside. Mostly all ranks read the same ones.

A host then reads them once, from its group's combiner, and repeats its answers to the workers that come later.
"""

import asyncio
from collections import OrderedDict
from dataclasses import replace

from shardline.agent.context import AgentContext
from shardline.agent.restore.host_restore import Answers, HostRestore, Reader
from shardline.agent.tracing import SpanRecorder
from shardline.errors import InvalidInputError
from shardline.format.records import SaveId
from shardline.format.tables import pack_layout, unpack_layout
from shardline.plan.boxes import PER_RANK
from shardline.plan.layout import Layout
from shardline.protocol.agent_api import BlocksCopied, BlocksReady, RestorePlan
from shardline.protocol.coordinator_api import RestoreId
from shardline.runtime.tasks import Notifier

_GATHER_SECONDS = 0.05
"""A rank may be alone in reading aside, so it waits only this long for the others of its host."""
_KEPT_MAX = 4


class Asides:
    """Those of one restore on one host."""

    def __init__(self, context: AgentContext, restore: RestoreId, save: SaveId) -> None:
        self.subject = restore, save
        self._context = context
        self._forming: dict[Reader, bytes | None] = {}
        self._answers: OrderedDict[bytes | None, Answers] = OrderedDict()
        self._grown, self._turn = Notifier(), asyncio.Lock()

    async def deliver(self, reader: Reader, workers: int, combiner: str) -> None:
        if self._repeat(reader, gist := _gist_of(reader)):
            return
        self._forming[reader] = gist
        self._grown.fire()
        if len(self._forming) > 1:
            return
        await self._grown.until(lambda: len(self._forming) >= workers, _GATHER_SECONDS)
        async with self._turn:
            formed, self._forming = self._forming, {}
            if readers := [each for each, gist in formed.items() if not self._repeat(each, gist)]:
                gists = {formed[each] for each in readers}
                source = "" if None in gists else combiner
                await HostRestore(self._context, *self.subject, list(readers), SpanRecorder(), source).run()
                if len(gists) == 1 and None not in gists and _are_in_one_slot(readers[0].answers):
                    self._answers[gists.pop()] = readers[0].answers
                    if len(self._answers) > _KEPT_MAX:
                        self._answers.popitem(last=False)

    def _repeat(self, reader: Reader, gist: bytes | None) -> bool:
        if answers := self._answers.get(gist):
            for each in answers:
                reader.call.answer(*each)
            reader.finish()
        return bool(answers)


def _gist_of(reader: Reader) -> bytes | None:
    """Return what it asks for, without its rank. None is for a rank's own value, and for a read that was broken off."""
    try:
        tensors, boxes = (layout := unpack_layout(reader.layout)).tensors, layout.boxes
    except InvalidInputError:  # the read itself will say so
        return None
    is_own = len(boxes) == 1 and tensors[0].dtype == PER_RANK and boxes.lo[0, 0] == reader.rank != 0
    if is_own or reader.runs_copied or reader.answers:
        return None
    return pack_layout(Layout(tensors, replace(boxes, rank=boxes.rank * 0)))


def _are_in_one_slot(answers: Answers) -> bool:
    """Nothing has overwritten that slot of the window then."""
    match answers:
        case [(RestorePlan(), _), (BlocksReady(loan=None), _), (BlocksCopied(), _)]:
            return True
    return False
