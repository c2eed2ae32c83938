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
                    raise UnavailableError(self._why_too_few())
                await asyncio.sleep(4 * _LOOK_SECONDS)
                if runtime.now() < give_up:
                    self._failed.clear()

    def _why_too_few(self) -> str:
        """The leader's words come first, since they have the nodes' names."""
        sick = self._nodes().sick
        troubles = [*sick.values(), *(trouble for node, trouble in self._failed.items() if node not in sick)]
        return "; ".join(["Fewer than two storage nodes in different failure domains take writes", *troubles[:3]])

    def _candidates(self) -> dict[str, str]:
        """The nodes to write to, with their domains."""
        nodes, now = self._nodes(), runtime.now()
        usable = {node: domain for node, domain in nodes.domains_by_node().items() if node not in self._failed}
        well = {node: domain for node, domain in usable.items() if node not in nodes.sick}
        prompt = {node: domain for node, domain in well.items() if self._slow_until.get(node, 0) < now}
        # Slow and sick nodes are left out only while that does not narrow the stripe.
        widest = self._stripe_for(usable)
        return next(domains for domains in (prompt, well, usable) if self._stripe_for(domains) == widest)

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
            elif 2 * durable >= stripe.k + stripe.m and (
                durable >= 2 or self._can_spare({puts[put] for put in pending})
            ):
                half_at = half_at or now
                # A node that has us wait for our turn is busy. It is judged by what it does with the turn.
                since = max([half_at, *(self._last_busy(puts[put]) for put in pending)])
                are_sick = all(puts[put] in self._nodes().sick for put in pending)
                seconds_min = _STRAGGLER_SECONDS_MIN if are_sick else _CRAWLER_SECONDS_MIN
                if now - since > max(seconds_min, 4 * (half_at - started)):
                    self._failed.update({puts[put]: f"{puts[put]} is too slow" for put in pending})
                    return

    def _can_spare(self, nodes: set[str]) -> bool:
        """One prompt node is a poor measure of the others, so it counts only if the segment can go elsewhere."""
        return self._stripe_for({node: each for node, each in self._candidates().items() if node not in nodes}).k >= 1

    def _is_alive(self, node: str) -> bool:
        """The leader may have missed a word that we have heard, and a place in a long queue is worth keeping."""
        return node in self._nodes().up or runtime.now() - self._last_busy(node) < CONTROL_SECONDS

    def _last_busy(self, node: str) -> float:
        """When the node last said to wait. The queue in front of a sick disk may never move, so it does not count."""
        return 0 if node in self._nodes().sick else self._last_queued.get(node, 0)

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
