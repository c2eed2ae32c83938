"""Telling a busy node or peer from a bad one. Under `run` the clock is the test's own, so load changes nothing."""

import asyncio
import contextlib
import selectors
import socket
import time
import weakref
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import AsyncMock

import numpy as np
import pytest
from harness import PATIENCE
from simulation.network import fill

from shardline.agent.context import AgentContext
from shardline.agent.restore.peer_client import PeerClient
from shardline.agent.restore.peer_server import PeerServer
from shardline.agent.save.warm_cache import WarmCache
from shardline.errors import NotFoundError, NotSavedError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import Segment, checksums_in, encode, spans_of
from shardline.limits import BLOCK_BYTES, MIB, QUEUED_SECONDS, SECTION_BYTES
from shardline.node.admission import AT_ONCE_MAX, AT_ONCE_MIN, AdmissionControl
from shardline.plan.restore.fetches import Fetch
from shardline.plan.restore.overlaps import PlannedFetch
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import NodeRow, NodeSet
from shardline.protocol.messages import Done, Message, Queued
from shardline.protocol.node_api import PutFragment
from shardline.protocol.peer_api import GetBlocks, Partition, Segments, Served
from shardline.protocol.restore_api import Placement
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.connection import Connection
from shardline.runtime.buffers import Buffers
from shardline.tiers.nodes.reader import SegmentReader
from shardline.tiers.nodes.writer import SECTIONS_AT_ONCE, SegmentWriter, coding_buffers
from shardline.tiers.stats import NodeStats

Run = Callable[[Coroutine[Any, Any, Any]], Any]
Heard = Callable[[Message], None]

SAVE = SaveId("run", 1)
ZEROS = bytes(1000)
FIRST_BLOCK = ((0, BLOCK_BYTES),)


class Clock(selectors.DefaultSelector):
    """Jumps to the next timer, where a real selector would wait for it."""

    now = 0.0

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        events = super().select(None if timeout is None else 0)
        self.now += 0 if events else timeout or 0
        return events


@pytest.fixture
def run(monkeypatch: pytest.MonkeyPatch) -> Iterator[Run]:
    clock = Clock()

    def run(job: Coroutine[Any, Any, Any]) -> Any:
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda: clock.now)
            return runner.run(job)

    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner:
        yield run


class Waiter:
    let_in_at = moves_from = 0.0

    async def send(self, _: Message) -> None:
        pass

    def is_stale(self) -> bool:
        return False

    def bytes_moved(self) -> int:
        """It never crawls on average, as when a host freezes after a burst. So only `idle_seconds` shows a pause."""
        return int(time.monotonic() * MIB)

    def idle_seconds(self) -> float:
        return 0 if time.monotonic() > self.moves_from else time.monotonic() - self.let_in_at


class Link:
    """The transfers that the admission control lets in share the link equally."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self._admission_control = AdmissionControl(Buffers(64, 4 * MIB))
        self._under_way = 0
        self.last_let_in_at = 0.0

    async def crowds(self, pauses: list[float]) -> list[int]:
        """For each client, how many were under way when it was let in. Each first pauses for that long."""
        return await asyncio.gather(*map(self._transfer, pauses))

    async def _transfer(self, pause: float) -> int:
        waiter = Waiter()
        async with self._admission_control.enter(cast(Connection, waiter)) as (_, release_permit):
            waiter.let_in_at, waiter.moves_from = time.monotonic(), time.monotonic() + pause
            self.last_let_in_at = time.monotonic()
            crowd = self._under_way = self._under_way + 1
            await asyncio.sleep(pause)
            for _step in range(16):
                await asyncio.sleep(MIB / 8 * self._under_way / self.bytes_per_second)
            self._under_way -= 1
            release_permit(2 * MIB)
        return crowd


def test_an_urgent_transfer_does_not_wait_in_line(run):
    async def enter_behind_a_queue():
        control = AdmissionControl(Buffers(64, MIB))
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(AT_ONCE_MIN):
                await stack.enter_async_context(control.enter(Waiter()))
            began = time.monotonic()
            async with control.enter(Waiter(), is_urgent=True):
                assert time.monotonic() == began
            async with control.enter(Waiter()):
                assert time.monotonic() > began

    run(enter_behind_a_queue())


def test_as_many_transfers_are_let_in_as_the_link_can_carry(run: Run) -> None:
    link = Link(3 * MIB)
    assert max(run(link.crowds([0] * 50))) == AT_ONCE_MIN
    link.bytes_per_second = 1000 * MIB
    assert max(run(link.crowds([0] * 50))) == AT_ONCE_MAX
    link.bytes_per_second = 3 * MIB
    assert max(run(link.crowds([0] * 150))[-25:]) == AT_ONCE_MIN


def test_a_few_slow_clients_do_not_narrow_a_fast_link(run: Run) -> None:
    crowds = run(Link(100 * MIB).crowds([1.5, 0, 0, 0, 0] * 60))
    assert min(crowds[50:]) >= AT_ONCE_MAX - 3


def test_a_frozen_host_s_turns_do_not_lengthen_the_next_ones(run: Run) -> None:
    link = Link(100 * MIB)
    run(link.crowds([1000.0] * SECTIONS_AT_ONCE + [0]))
    assert link.last_let_in_at <= SECTIONS_AT_ONCE + 0.1


def test_turns_grow_on_a_link_too_slow_for_them(run: Run) -> None:
    crowds = run(Link(MIB / 4).crowds([0] * 50))
    assert max(crowds) < AT_ONCE_MAX
    assert max(crowds[-25:]) == AT_ONCE_MIN


def test_a_connection_is_idle_only_while_no_data_moves() -> None:
    async def check(ours: socket.socket, theirs: socket.socket) -> None:
        connection = Connection(ours, PATIENCE)
        for sender, receiver in ((ours, theirs), (theirs, ours)):
            await asyncio.sleep(0.3)
            assert connection.idle_seconds() > 0.2
            before = time.monotonic()
            sender.send(b"x")
            receiver.recv(1, socket.MSG_PEEK)
            assert connection.idle_seconds() < time.monotonic() - before + 0.1

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as theirs,
        listener.accept()[0] as ours,
    ):
        asyncio.run(check(ours, theirs))


@pytest.mark.parametrize("error", [ConnectionResetError, TimeoutError])
def test_a_connection_that_has_failed_needs_no_garbage_collector(error: type[OSError]) -> None:
    async def check(ours: socket.socket) -> None:
        connection = Connection(ours, 0.01 if error is TimeoutError else PATIENCE)
        with contextlib.suppress(error):
            await connection.read(1)
            pytest.fail("the read has ended well")
        connection.close()
        kept = weakref.ref(connection)
        del connection
        await asyncio.sleep(0)  # the task has the future until its step ends
        assert kept() is None

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as theirs,
        listener.accept()[0] as ours,
    ):
        if error is ConnectionResetError:
            theirs.close()
        asyncio.run(check(ours))


def node_set(addresses: Iterable[str], total: int) -> NodeSet:
    return NodeSet({address: NodeRow(address) for address in addresses}, total)


def zeros(k: int, m: int) -> tuple[Segment, list[memoryview]]:
    segment = Segment(1, len(ZEROS), k, m)
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
    encode(segment, spans_of(ZEROS), fragments)
    return segment, fragments


@pytest.mark.parametrize(
    ("reply_seconds", "nodes_asked", "seconds"), [([20, 40, 1], 2, 100), ([2, 40, 1], 3, 69), ([0.1, 2, 1], 2, 62)]
)
def test_after_a_long_queue_a_reply_is_judged_by_its_fellows(
    run: Run, reply_seconds: list[float], nodes_asked: int, seconds: float
) -> None:
    (segment, fragments), asked = zeros(2, 1), []

    async def call(node: str, *_: object, into: memoryview, on_heard: Heard, **__: object) -> Done:
        asked.append(node)
        while time.monotonic() < 60:
            on_heard(Queued())
            await asyncio.sleep(QUEUED_SECONDS)
        on_heard(Done())
        await asyncio.sleep(reply_seconds[int(node)])
        fill(into, fragments[int(node)])
        return Done()

    async def read() -> float:
        reader = SegmentReader(cast(Client, SimpleNamespace(call=call)))
        placement = Placement(segment, [(index, str(index)) for index in range(segment.width)])
        await reader.read(SAVE, placement, segment.blocks, memoryview(bytearray(segment.size)))
        return time.monotonic()

    assert run(read()) == pytest.approx(seconds, abs=1)
    assert len(asked) == nodes_asked


@pytest.mark.parametrize(("says_so", "up_at", "fragments_stored"), [(True, 99, 6), (False, 11, 6), (False, 99, 5)])
def test_a_writer_keeps_its_place_at_a_node_that_is_marked_down_but_still_speaks_or_comes_back(
    run: Run, says_so: bool, up_at: float, fragments_stored: int
) -> None:
    stored = []

    async def call(node: str, *_: object, on_heard: Heard, **__: object) -> Done:
        while time.monotonic() < (40 if node == "0" else 30):
            if node != "0" or says_so:
                on_heard(Queued())
            await asyncio.sleep(QUEUED_SECONDS)
        stored.append(node)
        return Done()

    def nodes() -> NodeSet:
        return node_set("12345" if 10 < time.monotonic() < up_at else "012345", 6)

    writer = SegmentWriter(cast(Client, SimpleNamespace(call=call)), coding_buffers(), SAVE, nodes)
    run(writer.write(spans_of(ZEROS), 0))
    assert len(stored) == fragments_stored


@pytest.mark.parametrize(("back_at", "fragments_each"), [(2, 6), (99, 5)])
def test_a_node_that_restarts_gets_its_fragments_at_the_end_if_no_other_could_take_them(
    run: Run, back_at: float, fragments_each: int
) -> None:
    stored = set[tuple[int, str]]()

    async def call(node: str, request: PutFragment, *_: object, **__: object) -> Done:
        if node == "0" and time.monotonic() < back_at:
            raise UnavailableError("the connection was closed") from ConnectionResetError()
        await asyncio.sleep(1)
        stored.add((request.fragment.segment.id, node))
        return Done()

    writer = SegmentWriter(
        cast(Client, SimpleNamespace(call=call)), coding_buffers(), SAVE, lambda: node_set("012345", 6)
    )
    written = run(writer.write_all([spans_of(ZEROS)] * 8, 0, at_once=1))
    assert Counter(segment for segment, _ in stored) == {each.segment.id: fragments_each for each in written}


def test_a_spare_fragment_finds_a_node_though_all_that_are_left_have_long_queues(run: Run) -> None:
    asked, stored = list[str](), []

    async def call(node: str, *_: object, on_heard: Heard, **__: object) -> Done:
        asked.append(node)
        is_lucky = len(asked) < 10
        while not is_lucky and time.monotonic() < 60:
            on_heard(Queued())
            await asyncio.sleep(QUEUED_SECONDS)
        stored.append(node)
        return Done()

    nodes = node_set(map(str, range(24)), 24)
    writer = SegmentWriter(cast(Client, SimpleNamespace(call=call)), coding_buffers(), SAVE, lambda: nodes)
    assert run(writer.write(spans_of(ZEROS), 0)).segment.width == len(stored) == 10


@pytest.mark.parametrize(("slow_sections", "fragments_whole"), [({20}, 6), ({20, 21}, 0), ({1}, 0)])
def test_a_node_that_has_taken_much_of_a_stream_is_forgiven_one_hiccup(
    run: Run, monkeypatch: pytest.MonkeyPatch, slow_sections: set[int], fragments_whole: int
) -> None:
    whole = []

    async def call(node: str, *_: object, next_payload: Callable[[], Awaitable[memoryview]], **__: object) -> Done:
        for section in range(24):
            if section and not await next_payload():
                return Done()
            await asyncio.sleep(3.5 if node == "0" and section in slow_sections else 0.5)
        whole.append(node)
        return Done()

    monkeypatch.setattr("shardline.tiers.sections.in_thread", AsyncMock())  # nothing is coded, so no byte is read
    client, nodes = cast(Client, SimpleNamespace(call=call)), node_set("012345", 6)

    async def write() -> None:
        writer = SegmentWriter(client, coding_buffers(), SAVE, lambda: nodes)
        await writer.write(np.array([[0, 24 * SECTION_BYTES]]), 0)

    run(write())
    assert len(whole) == fragments_whole  # a segment that loses a node is sealed early


@pytest.mark.parametrize(("refusing", "reason"), [("0", None), ("012345", "leader has aborted the save")])
def test_nodes_that_take_a_save_for_aborted_fail_it_for_that_reason_but_one_alone_does_not(
    run: Run, refusing: str, reason: str | None
) -> None:
    async def call(node: str, *_: object, **__: object) -> Done:
        if node in refusing:
            raise NotFoundError("The save has been aborted or retired.")
        return Done()

    client, nodes = cast(Client, SimpleNamespace(call=call)), node_set("012345", 6)
    with pytest.raises(NotSavedError, match=reason) if reason else contextlib.nullcontext():
        run(SegmentWriter(client, coding_buffers(), SAVE, lambda: nodes).write(spans_of(ZEROS), 0))


def believed_homes(run: Run, ready_at: list[float], timeout: float) -> list[bool]:
    """Ask a home for each time. Until then, it says that it waits for storage."""
    segment, fragments = zeros(1, 1)
    fetch = PlannedFetch(Fetch(FIRST_BLOCK, 0), None, FIRST_BLOCK, BLOCK_BYTES)

    async def call(owner: str, *_: object, on_heard: Heard, **__: object) -> Served:
        while time.monotonic() < float(owner):
            on_heard(Queued())
            await asyncio.sleep(0.5)
        return Served(checksums_in(segment, fragments[0]).tobytes())

    async def fetch_all() -> list[bool]:
        services = SimpleNamespace(peer_address="own", client=SimpleNamespace(call=call), traffic=AgentTraffic())
        peers = PeerClient(cast(AgentContext, services), timeout)
        request = GetBlocks(SAVE, Segments([Placement(segment, [])], [0]), Partition(FIRST_BLOCK, 2), FIRST_BLOCK, 1)
        out = memoryview(bytearray(segment.size))
        return await asyncio.gather(*(peers.fetch(str(when), request, fetch, out) for when in ready_at))

    return cast(list[bool], run(fetch_all()))


def test_a_home_that_waits_for_storage_is_believed_while_others_deliver(run: Run) -> None:
    assert believed_homes(run, [20, 40, 60, 80, 100, 120, 150], timeout=100) == [True] * 6 + [False]


def test_a_home_holds_an_extent_for_late_readers_while_its_own_restore_lasts(run: Run) -> None:
    (segment, fragments), reads = zeros(1, 1), []

    async def call(*_: object, into: memoryview, **__: object) -> Done:
        reads.append(time.monotonic())
        fill(into, fragments[0])
        return Done()

    async def serve_after(peer_server: PeerServer, seconds: int) -> None:
        for _ in range(seconds):
            await asyncio.sleep(1)
            peer_server.forget_idle()
        request = GetBlocks(
            SAVE, Segments([Placement(segment, [(0, "node")])], [0]), Partition(FIRST_BLOCK, 10), FIRST_BLOCK, 1
        )
        await peer_server.read(request, None, memoryview(bytearray(BLOCK_BYTES)))

    async def serve() -> None:
        client = cast(Client, SimpleNamespace(call=call))
        reader = SegmentReader(client)
        peer_server = PeerServer(
            "own", LeaderClient(client, "shardline://leader:1"), reader, WarmCache(), AgentTraffic()
        )
        with reader.counting(SAVE, NodeStats()):
            await serve_after(peer_server, 0)
            await serve_after(peer_server, 100)
        await serve_after(peer_server, 100)

    run(serve())
    assert reads == [0, 200]
