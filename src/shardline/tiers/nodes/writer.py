"""Makes segments durable."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from functools import partial
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from shardline.errors import DiskError, NotFoundError, NotSavedError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import (
    M_MAX,
    RECORDS_BYTES_MAX,
    Segment,
    checksums_in,
    slice_spans,
)
from shardline.limits import CONTROL_SECONDS
from shardline.plan.boxes import Ints
from shardline.protocol.coordinator_api import NodeSet, Use
from shardline.protocol.messages import Message, Queued
from shardline.protocol.node_api import Fragment, segment_id_for
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.backoff import Backoff
from shardline.runtime.buffers import Buffers, carve
from shardline.runtime.tasks import run_all
from shardline.tiers.interface import Source, Written
from shardline.tiers.nodes.placement import Stripe, choose_stripe, first_with_room, placement_order
from shardline.tiers.nodes.stream import END, FragmentStream, close_all
from shardline.tiers.sections import encode_section, new_segment
from shardline.tiers.stats import NodeStats

SECTIONS_AT_ONCE = 8
_STRAGGLER_SECONDS_MIN = 1.0
_CRAWLER_SECONDS_MIN = 5.0
"""The least wait for a slow node that the stripe needs. It is long, since giving up means resending the segment."""
_HICCUP_SECONDS_MAX = 5.0
_HICCUP_FRACTION = 0.25
"""A node that stalls gets, once in a save, this fraction of the upload's time so far to recover."""
_SHUN_SECONDS = 10.0
_OUTAGE_SECONDS = 5.0
"""How long a writer waits when too few nodes take writes. It is enough for them to restart."""
_LOOK_SECONDS = 0.25


def coding_buffers() -> Buffers:
    return Buffers(SECTIONS_AT_ONCE, (1 + M_MAX) * RECORDS_BYTES_MAX)


class SegmentWriter:
    """Writes the segments of one save, and remembers which nodes have failed or been slow."""

    def __init__(
        self,
        client: Client,
        buffers: Buffers,
        save: SaveId,
        nodes: Callable[[], NodeSet],
        stats: NodeStats | None = None,
        read: Source | None = None,
        seal: int | None = None,
        is_urgent: bool = False,
    ) -> None:
        """See `Tier.writer`."""
        self._read = read
        self._seal = seal
        self._is_urgent = is_urgent
        self._stats = stats or NodeStats()
        self._client = client
        self._buffers = buffers
        self._save = save
        self._nodes = nodes
        self._write_keys: dict[int, int] = {}
        """By segment id. They are stored nowhere, so no job can add to these segments once this writer is gone."""
        self._failed: dict[str, ShardlineError] = {}
        self._retry_at: dict[str, float] = {}
        """When each node that has broken a connection gets its one second try. It has probably restarted."""
        self._slow = Backoff(_SHUN_SECONDS)
        self._last_queued: dict[str, float] = {}
        self._began = clock.now()
        self._hiccup_until: dict[str, float] = {}
        self._top_ups: list[Callable[[], Coroutine[None, None, None]]] = []
        """One for each segment that was left short of fragments."""

    def avoid(self, nodes: Iterable[str]) -> None:
        """Leave these nodes out for a while, unless that would change the code."""
        self._slow.add(nodes)

    async def write_all(self, segments: Iterable[Ints], first_number: int, at_once: int) -> list[Written]:
        """Write a host's segments, whose bytes must stay in place until this returns.

        While a node restarts or falls behind, there may be no other to take its fragments. They are sent at the end if
        it keeps up by then, since the save would otherwise survive one loss fewer until repair had rebuilt them.
        """
        writes = (self._write_in_parts(spans, number) for number, spans in enumerate(segments, first_number))
        written = list(chain.from_iterable(await run_all(writes, at_once)))
        self._slow = Backoff(_SHUN_SECONDS)
        # The first of them has waited for the node in vain, so its time is a poor measure for a second try.
        await run_all((top_up() for top_up in reversed(self._top_ups)), at_once)
        return written

    async def _write_in_parts(self, spans: Ints, number: int) -> list[Written]:
        """Write these bytes as one segment, or as several if nodes are lost on the way."""
        written = []
        while size := int(spans[:, 1].sum()):
            written.append(await self.write(spans, number))
            spans = slice_spans(spans, written[-1].segment.size, size)
        return written

    async def write(self, spans: Ints, number: int) -> Written:
        """Return once a segment with these bytes, or with their first sections, would survive the loss of any domain.

        `number` is its place among the segments of the save, and decides which nodes it goes to.
        """
        give_up = None
        while True:
            if (stripe := self._stripe_for(self._candidates())).k >= 1:
                segment_id = segment_id_for(self._save, write_key := clock.new_id())
                self._write_keys[segment_id] = write_key
                segment = new_segment(segment_id, spans, stripe.k, stripe.m, self._seal)
                if written := await self._stream(segment, stripe, spans, number):
                    return written
                continue  # with fewer nodes than before
            give_up = give_up or clock.now() + _OUTAGE_SECONDS
            if clock.now() > give_up:
                of_disks = (each for each in self._failed.values() if isinstance(each, DiskError))
                raise self._why_too_few() from next(of_disks, None)
            await asyncio.sleep(4 * _LOOK_SECONDS)
            if clock.now() < give_up:
                self._failed.clear()

    def _why_too_few(self) -> ShardlineError:
        """Report an abort only if two nodes say that the save is dead, since one may belong to another store."""
        if sum(isinstance(error, NotFoundError) for error in self._failed.values()) >= 2:
            return NotSavedError("The leader has aborted the save. Its log and `shardline report --failed` say why.")
        # The leader's words come first, since they have the nodes' names.
        sick = {node: row.disk_trouble for node, row in self._nodes().rows.items() if row.disk_trouble}
        troubles = [*sick.values(), *(str(error) for node, error in self._failed.items() if node not in sick)]
        return UnavailableError(
            "; ".join(["Fewer than two storage nodes in different failure domains take writes", *troubles[:3]])
        )

    def _candidates(self) -> dict[str, str]:
        """The nodes to write to, with their domains."""
        nodes, now = self._nodes(), clock.now()
        for node in [node for node, when in self._retry_at.items() if when <= now and nodes.offers(node)]:
            self._failed.pop(node, None)
            self._retry_at[node] = math.inf
        well, usable = (
            {node: domain for node, domain in nodes.domains_by_node(use).items() if node not in self._failed}
            for use in (Use.LAST, Use.LAST_RESORT)
        )
        prompt = {node: domain for node, domain in well.items() if node not in self._slow}
        # A node that is slow or sick now is left out unless that changes the code, though it may cost a fragment.
        stripe = self._stripe_for(usable)
        chosen = next(domains for domains in (prompt, well, usable) if self._stripe_for(domains) == stripe)
        # A suspect may have been mended, so it is left out only if every fragment still has a domain.
        trusted = {node: domain for node, domain in chosen.items() if nodes.rows[node].use != Use.LAST}
        has_room = len(first_with_room(trusted, trusted, stripe.per_domain)) >= stripe.k + stripe.m
        return trusted if has_room and self._stripe_for(trusted) == stripe else chosen

    def _stripe_for(self, domains: dict[str, str]) -> Stripe:
        return choose_stripe(self._nodes().total, Counter(domains.values()).values())

    async def _stream(self, segment: Segment, stripe: Stripe, spans: Ints, number: int) -> Written | None:
        """Return None if too few fragments are left to survive a domain's loss. Nothing of the segment then counts.

        After losing a node, the segment is ended as soon as it can be. The rest of its bytes then get a whole stripe
        elsewhere, and a second loss cannot make the host send gigabytes again.
        """
        streams, checksums, before, began = list[FragmentStream](), [], 0, clock.now()
        try:
            for section in range(segment.sections):
                before = len(streams)
                async with self._encoded(segment, spans, section) as records:
                    checksums.append(checksums_in(segment, records[0]))
                    streams = await self._send_section(segment, stripe, records, number, streams)
                if len(streams) < max(before, stripe.needed):
                    break
            if len(streams) >= stripe.needed and len(checksums) < segment.sections:
                streams = await self._send(dict.fromkeys(streams, END), stripe, clock.now())
        finally:
            await close_all(streams)
        if len(streams) < stripe.needed:
            return None
        segment = segment.ended_at(len(checksums))
        section_seconds = (clock.now() - began) / segment.sections
        top_up = partial(self._top_up, segment, stripe, spans, checksums, number, streams, section_seconds)
        if len(streams) < before:
            await top_up()
        if len(streams) < segment.width:
            self._top_ups.append(top_up)
        return Written(segment, slice_spans(spans, 0, segment.size), np.concatenate(checksums))

    async def _top_up(
        self,
        segment: Segment,
        stripe: Stripe,
        spans: Ints,
        checksums: list[NDArray[np.uint64]],
        number: int,
        durable: list[FragmentStream],
        section_seconds: float,
    ) -> None:
        """Send the segment's missing fragments to other nodes, if there are any, and add their streams to `durable`.

        Repair begins only after the commit, so the save would otherwise fail if one more of this segment's nodes died
        before then. The segment is safe already. So this tries once, and gives a node up if it takes twice as long for
        a section as the segment did.
        """
        domains, holders = self._candidates(), {each.node for each in durable}
        order = self._placement_order(domains, stripe, number)
        free = [node for node in order if node not in holders and node not in self._slow]
        taken = [domain for node, domain in self._nodes().domains_by_node().items() if node in holders]
        streams = self._new_streams(segment, durable, first_with_room(free, domains, stripe.per_domain, taken))
        try:
            for section in range(segment.sections):
                if not streams:
                    return
                async with self._encoded(segment, spans, section) as records:
                    if not np.array_equal(checksums_in(segment, records[0]), checksums[section]):
                        return  # the bytes have changed since the other fragments were made, so leave these to repair
                    parts = {each: records[each.index] for each in streams}
                    streams = await self._send(parts, stripe, clock.now() - 2 * section_seconds, len(durable))
            durable += streams
        finally:
            await close_all(streams)

    @contextlib.asynccontextmanager
    async def _encoded(self, segment: Segment, spans: Ints, section: int) -> AsyncIterator[list[memoryview]]:
        """One section's records for each fragment, in a borrowed buffer."""
        async with self._buffers.borrow() as buffer:
            records = carve(buffer, segment.width, segment.records_size(segment.section(section)))
            await encode_section(segment, spans, section, self._read, records)
            yield records

    def _placement_order(self, domains: dict[str, str], stripe: Stripe, number: int) -> list[str]:
        nodes, seed = self._nodes(), f"{self._save.run} {self._save.serial}"
        return placement_order(domains, nodes.weights(), stripe, seed, number, nodes.nearly_full)

    def _new_streams(self, segment: Segment, others: list[FragmentStream], nodes: list[str]) -> list[FragmentStream]:
        """Give each fragment that the other streams do not carry to one of the nodes, as far as those go."""
        missing = sorted(set(range(segment.width)) - {each.index for each in others})
        key = self._write_keys[segment.id]
        return [
            FragmentStream(
                self._client,
                node,
                Fragment(self._save, segment, index),
                partial(self._hear, node),
                key,
                self._is_urgent,
            )
            for index, node in zip(missing, nodes, strict=False)
        ]

    async def _send_section(
        self, segment: Segment, stripe: Stripe, records: list[memoryview], number: int, streams: list[FragmentStream]
    ) -> list[FragmentStream]:
        """Return the streams that have taken it. There are none before a segment's first section, which opens them."""
        if not streams:
            return await self._open(segment, stripe, records, number)
        return await self._send({each: records[each.index] for each in streams}, stripe, clock.now())

    async def _open(
        self, segment: Segment, stripe: Stripe, records: list[memoryview], number: int
    ) -> list[FragmentStream]:
        """Open a stream for each fragment, by sending a node the first section. Try another for each that fails."""
        started, domains, taken = clock.now(), self._candidates(), list[str]()
        untried, streams = self._placement_order(domains, stripe, number), list[FragmentStream]()
        try:
            while new := self._new_streams(
                segment, streams, first_with_room(untried, domains, stripe.per_domain, taken)
            ):
                tried, nodes = {each: records[each.index] for each in new}, {each.node for each in new}
                untried = [node for node in untried if node not in nodes]
                streams += (opened := await self._send(tried, stripe, started, len(streams)))
                taken += [domains[each.node] for each in opened]
                # The stripe is safe, so do not wait for each disk of a slow server in turn.
                if len(streams) >= stripe.needed:
                    slow = (each.node for each in tried if each not in opened and each.node not in self._failed)
                    taken += [domains[node] for node in slow]
        except BaseException:  # the caller has not got the streams yet, so it cannot close them
            await close_all(streams)
            raise
        return streams

    async def _send(
        self,
        records: dict[FragmentStream, memoryview],
        stripe: Stripe,
        section_started: float,
        sent_before: int = 0,
    ) -> list[FragmentStream]:
        """Send one section on each stream, and return those that have kept up. The others are ended."""
        puts = {asyncio.create_task(self._put(stream, data)): stream.node for stream, data in records.items()}
        kept_up: list[FragmentStream] = []
        try:
            await self._await_puts(puts, stripe, section_started, sent_before)
            self._stats.outrun(node for put, node in puts.items() if not put.done())
            kept_up = [stream for stream, put in zip(records, puts, strict=True) if put.done() and put.result()]
        finally:
            await close_all((stream for stream in records if stream not in kept_up), *puts)
        return kept_up

    async def _await_puts(
        self, puts: dict[asyncio.Task[bool], str], stripe: Stripe, section_started: float, sent_before: int
    ) -> None:
        """Wait for the puts, but give up on nodes that are much slower than the others.

        Once the stripe has enough, the rest get about as long again. Until then, they get a few times as long as the
        first half took.
        """
        started, half_at, enough_at, pending = clock.now(), None, None, set(puts)
        while pending:
            await asyncio.wait(pending, timeout=_LOOK_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            pending = {put for put, node in puts.items() if not put.done() and self._is_alive(node)}
            now = clock.now()
            sent = sent_before + sum(put.done() and put.result() for put in puts)
            if sent >= stripe.needed:
                enough_at = enough_at or now
                # The wait doubles with each substitute that is tried, since on a busy store they all have a queue.
                is_late = now - enough_at > max(_STRAGGLER_SECONDS_MIN, enough_at - section_started)
                if is_late and not any(self._may_be_a_hiccup(puts[put], section_started) for put in pending):
                    self.avoid(puts[put] for put in pending)
                    return
            elif sent >= len(pending):
                half_at = half_at or now
                # A node that has queued the request is busy and not slow, so time it from when it last said so.
                since = max([half_at, *(self._last_busy(puts[put]) for put in pending)])
                are_sick = all(self._nodes().is_sick(puts[put]) for put in pending)
                seconds_min = _STRAGGLER_SECONDS_MIN if are_sick else _CRAWLER_SECONDS_MIN
                is_late = now - since > max(seconds_min, 4 * (half_at - started))
                if is_late and (sent >= 2 or self._can_spare({puts[put] for put in pending})):
                    self._failed.update({puts[put]: UnavailableError(f"{puts[put]} is too slow") for put in pending})
                    return

    def _may_be_a_hiccup(self, node: str, section_started: float) -> bool:
        """A node that is given up in mid-stream loses all that it has taken, so once in a save it gets more time."""
        seconds = min(_HICCUP_FRACTION * (section_started - self._began), _HICCUP_SECONDS_MAX)
        return clock.now() < self._hiccup_until.setdefault(node, clock.now() + seconds)

    def _can_spare(self, nodes: set[str]) -> bool:
        """Whether a stripe fits without these nodes. If not, one quick node is too little reason to drop them."""
        return self._stripe_for({node: each for node, each in self._candidates().items() if node not in nodes}).k >= 1

    def _is_alive(self, node: str) -> bool:
        """A node that has just queued our request is alive even if the leader doubts it, so keep our place."""
        return self._nodes().offers(node) or clock.now() - self._last_busy(node) < CONTROL_SECONDS

    def _last_busy(self, node: str) -> float:
        """When the node last said to wait. The queue in front of a sick disk may never move, so it does not count."""
        return 0 if self._nodes().is_sick(node) else self._last_queued.get(node, 0)

    def _hear(self, node: str, message: Message) -> None:
        if isinstance(message, Queued):
            self._last_queued[node] = clock.now()

    async def _put(self, stream: FragmentStream, records: memoryview) -> bool:
        try:
            with self._stats.request(stream.node, len(records)):
                await stream.send(records)
        except ShardlineError as error:
            self._failed[stream.node] = error
            if isinstance(error.__cause__, ConnectionError):
                self._retry_at.setdefault(stream.node, clock.now() + _OUTAGE_SECONDS)
            return False
        return True
