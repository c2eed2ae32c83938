"""Makes segments durable."""

import asyncio
import secrets
import time
from collections.abc import Callable

from shardline.errors import ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import FRAGMENT_BYTES_MAX, M_MAX, Segment, encode
from shardline.limits import TRANSFER_SECONDS
from shardline.plan.boxes import Ints
from shardline.storage.buffers import Buffers, carve
from shardline.storage.placement import choose_code
from shardline.wire.client import Client
from shardline.wire.coordinator_api import NodeSet
from shardline.wire.messages import Done
from shardline.wire.node_api import Fragment, PutFragment
from shardline.wire.tasks import cancel_all, in_thread

SEGMENTS_AT_ONCE = 4
_STRAGGLER_SECONDS_MIN = 1.0
_SHUN_SECONDS = 10.0
_OUTAGE_SECONDS = 5.0
"""How long too few nodes are borne with: enough for them to restart."""
_LOOK_SECONDS = 0.25


def coding_buffers() -> Buffers:
    return Buffers(SEGMENTS_AT_ONCE, (1 + M_MAX) * FRAGMENT_BYTES_MAX)


class SegmentWriter:
    """Writes the segments of one save, and remembers which nodes have let it down."""

    def __init__(self, client: Client, buffers: Buffers, save: SaveId, nodes: Callable[[], NodeSet]) -> None:
        self._client = client
        self._buffers = buffers
        self._save = save
        self._nodes = nodes
        self._failed: dict[str, str] = {}
        self._slow_until: dict[str, float] = {}

    async def write(self, spans: Ints, number: int) -> Segment:
        """Return once the segment would survive the loss of any node. `number` rotates its placement."""
        give_up = None
        async with self._buffers.borrow() as buffer:
            while True:
                nodes = self._candidates(number)
                if len(nodes) >= 2:
                    code = choose_code(self._nodes().total, len(nodes))
                    segment = Segment(secrets.randbits(63), int(spans[:, 1].sum()), *code)
                    fragments = carve(buffer, segment.width, segment.fragment_size)
                    await in_thread(encode, segment, spans, fragments)
                    if await self._spread(segment, fragments, nodes):
                        return segment
                    continue  # with fewer nodes than before
                give_up = give_up or time.monotonic() + _OUTAGE_SECONDS
                if time.monotonic() > give_up:
                    troubles = "".join(f"; {trouble}" for trouble in list(self._failed.values())[:3])
                    raise UnavailableError(f"Fewer than two storage nodes take writes{troubles}")
                await asyncio.sleep(4 * _LOOK_SECONDS)
                if time.monotonic() < give_up:
                    self._failed.clear()

    def _candidates(self, number: int) -> list[str]:
        usable = [node for node in self._nodes().up if node not in self._failed]
        prompt = [node for node in usable if self._slow_until.get(node, 0) < time.monotonic()]
        # Slow nodes are left out only while that does not narrow the stripe.
        total = self._nodes().total
        nodes = prompt if choose_code(total, len(prompt)) == choose_code(total, len(usable)) else usable
        first = (number + self._save.serial) % max(len(nodes), 1)
        return nodes[first:] + nodes[:first]

    async def _spread(self, segment: Segment, fragments: list[memoryview], nodes: list[str]) -> bool:
        """Put each fragment on a node of its own, and say whether more than k of them are durable."""
        missing = set(range(segment.width))
        while missing and nodes:
            puts = {
                asyncio.create_task(self._put(node, Fragment(self._save, segment, index), fragments[index])): node
                for index, node in zip(sorted(missing), nodes, strict=False)
            }
            nodes = nodes[len(puts) :]
            try:
                await self._await_puts(puts, needed=len(missing) - segment.m + 1)
                missing -= {put.result() for put in puts if put.done()}
            finally:
                await cancel_all(puts)
        return len(missing) < segment.m

    async def _await_puts(self, puts: dict[asyncio.Task[int | None], str], needed: int) -> None:
        """Wait for all, but for those beyond the `needed` only about as long again."""
        started, enough_at, pending = time.monotonic(), None, set(puts)
        while pending:
            _, pending = await asyncio.wait(pending, timeout=_LOOK_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            pending = {put for put in pending if puts[put] in self._nodes().up}
            now = time.monotonic()
            if sum(put.done() and put.result() is not None for put in puts) >= needed:
                enough_at = enough_at or now
                if now - enough_at > max(_STRAGGLER_SECONDS_MIN, enough_at - started):
                    self._slow_until.update({puts[put]: now + _SHUN_SECONDS for put in pending})
                    return

    async def _put(self, node: str, fragment: Fragment, data: memoryview) -> int | None:
        try:
            await self._client.call(node, PutFragment(fragment), Done, payload=data, silence_seconds=TRANSFER_SECONDS)
        except ShardlineError as error:
            self._failed[node] = str(error)
            return None
        return fragment.index
