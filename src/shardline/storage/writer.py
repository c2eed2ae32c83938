"""Makes segments durable."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline import runtime
from shardline.errors import ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import FRAGMENT_BYTES_MAX, M_MAX, Segment, checksums_in, encode
from shardline.limits import CONTROL_SECONDS, TRANSFER_SECONDS
from shardline.plan.boxes import Ints
from shardline.storage.buffers import Buffers, carve
from shardline.storage.placement import Stripe, choose_stripe, first_with_room, placement_order
from shardline.storage.tally import Tally
from shardline.wire.client import Client
from shardline.wire.coordinator_api import NodeSet
from shardline.wire.messages import Done, Message, Queued
from shardline.wire.node_api import Fragment, PutFragment
from shardline.wire.tasks import cancel_all, in_thread

SEGMENTS_AT_ONCE = 8
_STRAGGLER_SECONDS_MIN = 1.0
_CRAWLER_SECONDS_MIN = 5.0
"""Longer, because doing without a node that the stripe needs means sending the segment again."""
_SHUN_SECONDS = 10.0
_OUTAGE_SECONDS = 5.0
"""How long too few nodes are borne with: enough for them to restart."""
_LOOK_SECONDS = 0.25


class Written(NamedTuple):
    segment: Segment
    checksums: NDArray[np.uint64]


def coding_buffers() -> Buffers:
    return Buffers(SEGMENTS_AT_ONCE, (1 + M_MAX) * FRAGMENT_BYTES_MAX)


class SegmentWriter:
    """Writes the segments of one save, and remembers which nodes have let it down."""

    def __init__(
        self, client: Client, buffers: Buffers, save: SaveId, nodes: Callable[[], NodeSet], tally: Tally | None = None
    ) -> None:
        self._tally = tally or Tally()
        self._client = client
        self._buffers = buffers
        self._save = save
        self._nodes = nodes
        self._failed: dict[str, str] = {}
        self._slow_until: dict[str, float] = {}
        self._last_queued: dict[str, float] = {}

    def avoid(self, nodes: Iterable[str]) -> None:
        """For a while, and only where the stripe can do without them."""
        self._slow_until.update(dict.fromkeys(nodes, runtime.now() + _SHUN_SECONDS))

    async def write(self, spans: Ints, number: int) -> Written:
        """Return once the segment would survive the loss of any failure domain. `number` rotates its placement."""
        give_up = None
        async with self._buffers.borrow() as buffer:
            while True:
                domains = self._candidates()
                if (stripe := self._stripe_for(domains)).k >= 1:
                    segment = Segment(runtime.new_id(), int(spans[:, 1].sum()), stripe.k, stripe.m)
                    fragments = carve(buffer, segment.width, segment.fragment_size)
                    await in_thread(encode, segment, spans, fragments)
                    if await self._spread(segment, stripe, fragments, domains, number):
                        return Written(segment, checksums_in(segment, fragments[0]))
                    continue  # with fewer nodes than before
                give_up = give_up or runtime.now() + _OUTAGE_SECONDS
                if runtime.now() > give_up:
                    troubles = "".join(f"; {trouble}" for trouble in list(self._failed.values())[:3])
                    raise UnavailableError(
                        f"Fewer than two storage nodes in different failure domains take writes{troubles}"
                    )
                await asyncio.sleep(4 * _LOOK_SECONDS)
                if runtime.now() < give_up:
                    self._failed.clear()

    def _candidates(self) -> dict[str, str]:
        """The nodes to write to, with their domains."""
        usable = {node: domain for node, domain in self._nodes().domains_by_node().items() if node not in self._failed}
        prompt = {node: domain for node, domain in usable.items() if self._slow_until.get(node, 0) < runtime.now()}
        # Slow nodes are left out only while that does not narrow the stripe.
        return prompt if self._stripe_for(prompt) == self._stripe_for(usable) else usable

    def _stripe_for(self, domains: dict[str, str]) -> Stripe:
        return choose_stripe(self._nodes().total, Counter(domains.values()).values())

    async def _spread(
        self, segment: Segment, stripe: Stripe, fragments: list[memoryview], domains: dict[str, str], number: int
    ) -> bool:
        """Put each fragment on a node of its own, and say whether enough are durable to survive a domain's loss."""
        started, missing, taken = runtime.now(), set(range(segment.width)), list[str]()
        untried = placement_order(domains, number + self._save.serial)
        while missing and (nodes := first_with_room(untried, domains, stripe.per_domain, taken)[: len(missing)]):
            puts = {
                asyncio.create_task(self._put(node, Fragment(self._save, segment, index), fragments[index])): node
                for index, node in zip(sorted(missing), nodes, strict=False)
            }
            untried = [node for node in untried if node not in nodes]
            try:
                await self._await_puts(puts, stripe, started, durable_before=segment.width - len(missing))
                missing -= {put.result() for put in puts if put.done()}
                self._tally.outrun(node for put, node in puts.items() if not put.done())
                taken += [domains[node] for put, node in puts.items() if put.done() and put.result() is not None]
                # A spare fragment does not wait for each disk of a slow server in turn.
                if segment.width - len(missing) >= stripe.needed:
                    taken += [domains[node] for put, node in puts.items() if not put.done()]
            finally:
                await cancel_all(puts)
        return segment.width - len(missing) >= stripe.needed

    async def _await_puts(
        self, puts: dict[asyncio.Task[int | None], str], stripe: Stripe, segment_started: float, durable_before: int
    ) -> None:
        """Wait for all: for spare ones about as long again, and for needed ones a few times as long as half took."""
        started, half_at, enough_at, pending = runtime.now(), None, None, set(puts)
        while pending:
            await asyncio.wait(pending, timeout=_LOOK_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            pending = {put for put, node in puts.items() if not put.done() and self._is_alive(node)}
            now = runtime.now()
            durable = durable_before + sum(put.done() and put.result() is not None for put in puts)
            if durable >= stripe.needed:
                enough_at = enough_at or now
                # So patience doubles with each node that is tried: on a busy store, all of them have a queue.
                if now - enough_at > max(_STRAGGLER_SECONDS_MIN, enough_at - segment_started):
                    self.avoid(puts[put] for put in pending)
                    return
            elif durable >= max(2, (stripe.k + stripe.m) / 2):
                half_at = half_at or now
                # A node that has us wait for our turn is busy. It is judged by what it does with the turn.
                since = max([half_at, *(self._last_queued.get(puts[put], 0) for put in pending)])
                if now - since > max(_CRAWLER_SECONDS_MIN, 4 * (half_at - started)):
                    self._failed.update({puts[put]: f"{puts[put]} is too slow" for put in pending})
                    return

    def _is_alive(self, node: str) -> bool:
        """The leader may have missed a word that we have heard, and a place in a long queue is worth keeping."""
        return node in self._nodes().up or runtime.now() - self._last_queued.get(node, 0) < CONTROL_SECONDS

    async def _put(self, node: str, fragment: Fragment, data: memoryview) -> int | None:
        def heard(message: Message) -> None:
            if isinstance(message, Queued):
                self._last_queued[node] = runtime.now()

        request = PutFragment(fragment)
        try:
            with self._tally.request(node, len(data)):
                await self._client.call(
                    node, request, Done, payload=data, silence_seconds=TRANSFER_SECONDS, on_heard=heard
                )
        except ShardlineError as error:
            self._failed[node] = str(error)
            return None
        return fragment.index
