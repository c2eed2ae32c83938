"""Hostile input: first each parser alone, and then live servers, which must go on committing."""

import asyncio
import contextlib
import itertools
import resource
import socket
import threading
import time
import tracemalloc
import zlib
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, in_background
from hypothesis import example, given, settings
from hypothesis import strategies as st
from intruder import REQUESTS, authenticated, call, everything_from, example_of, server_of
from msgspec.msgpack import encode
from mutants import PATH_TRICKS, bytes_like, table_like
from secured import GREETING_BYTES, frame

from shardline import InvalidInputError, ShardlineError
from shardline.bench.meters import peak_memory_bytes
from shardline.coordinator.launch import owners
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.planner import make_plan
from shardline.format.manifest import Manifest, pack_manifest, read_tensor_pages, unpack_manifest
from shardline.format.records import Attempt, SaveId, SaveOutcome
from shardline.format.segments import Segment
from shardline.format.strips import Cutter, unpack_strips
from shardline.format.tables import (
    pack_host_layout,
    pack_layout,
    pack_table,
    unpack_host_layouts,
    unpack_layout,
    unpack_table,
)
from shardline.format.timeline import HostTrace, Span
from shardline.format.values import pack_value, unpack_value
from shardline.limits import BLOCK_BYTES, JOB_REQUEST_BYTES_MAX, MIB, WORLD_SIZE_MAX
from shardline.plan.layout import sizes_of
from shardline.plan.restore.owners import DemandedRuns
from shardline.plan.restore.strips import Strips
from shardline.protocol import coordinator_api as api
from shardline.protocol import query_api, restore_api
from shardline.protocol.messages import Done, Message, Payload
from shardline.protocol.node_api import Fragment, GetRecords, Inspect, PutFragment
from shardline.protocol.operator_api import AwaitRescue
from shardline.protocol.peer_api import BeginMirror, GetBlocks, IsWarm, Partition, PutMirror, Segments
from shardline.protocol.summaries import AlikeSaves
from shardline.rpc import server
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.connection import Connection
from shardline.runtime.tasks import TaskScope
from shardline.worker.state import Box, layout_of

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")  # that is how NumPy tells of an overflow

BOXES = [Box("w", "int32", (4, 6), (row, 0), (2, 6), 4) for row in (0, 2)] + [Box("b", "int8", (5,), (0,), (5,), 1)]
LAYOUT, _ = layout_of(BOXES, rank=0)
SEGMENT = Segment(1, 4 * BLOCK_BYTES, 4, 2)
STRIPS = Strips(*np.array([[0, 0], [-100, 64], [4, 2]]), *np.array([[[90, 3], [5, 7]], [[4000, 4], [100, 2]]]))
WANTS = DemandedRuns(*np.array([[0, 64], [32, 96], [32, 8]]) * BLOCK_BYTES)
PACKED_VALUE = pack_value(
    {"a": [1 << 70, 2j, bytearray(b"x")], (1,): {np.float32(1)}, "rng": np.arange(2), "s": np.zeros(1, "i4,f4")}
)

HOST_LAYOUT = pack_host_layout(LAYOUT)
NAMES, TABLE, *_ = msgspec.msgpack.decode(HOST_LAYOUT)
layouts = (
    bytes_like(HOST_LAYOUT)
    | bytes_like(zlib.decompress(NAMES)).map(lambda names: msgspec.msgpack.encode([zlib.compress(names), TABLE]))
    | table_like(LAYOUT.boxes).map(lambda boxes: msgspec.msgpack.encode([NAMES, pack_table(boxes)]))
)
workers_layouts = bytes_like(pack_layout(LAYOUT)) | table_like(LAYOUT.boxes).map(
    lambda b: pack_layout(replace(LAYOUT, boxes=b))
)
strips = bytes_like(pack_table(STRIPS)) | table_like(STRIPS).map(pack_table)
demands = bytes_like(pack_table(WANTS)) | table_like(WANTS).map(pack_table)
thoroughly = settings(max_examples=500)


@contextlib.contextmanager
def frugally(most_bytes: int = 16 * MIB) -> Iterator[None]:
    """It may refuse, but only with one of our errors."""
    tracemalloc.start()
    try:
        with contextlib.suppress(ShardlineError):
            yield
        assert tracemalloc.get_traced_memory()[1] < most_bytes
    finally:
        tracemalloc.stop()


@thoroughly
@given(layouts)
def test_layouts_are_planned_or_refused(data: bytes) -> None:
    with frugally():
        (share,) = make_plan(b"", {b"host": data}).assignments.values()
        assert 0 <= share.size <= sum(sizes_of(next(unpack_host_layouts([data])).boxes).tolist())


@thoroughly
@given(workers_layouts)
def test_workers_layouts_are_read_or_refused(data: bytes) -> None:
    with frugally():
        assert (sizes_of(unpack_layout(data).boxes) >= 0).all()


def test_a_box_with_four_billion_corners_is_refused() -> None:
    layout, _ = layout_of([Box("w", "int8", (2,) * 32, (0,) * 32, (1,) * 32, 1)], rank=0)
    with frugally(512 * MIB), pytest.raises(InvalidInputError, match="too many axes"):
        make_plan(b"", {b"host": pack_host_layout(layout)})


@thoroughly
@given(bytes_like(pack_manifest(Manifest([SEGMENT], make_plan(b"", {b"": HOST_LAYOUT}).page_index))[1:]))
def test_manifests(data: bytes) -> None:
    with frugally():
        index = unpack_manifest(b"\x01" + data).index
        read_tensor_pages(dict(enumerate(index.pages[:1])))
        index.root.read_chunk_pages(index.pages[1:])


@thoroughly
@given(bytes_like(PACKED_VALUE[8 : 8 + int.from_bytes(PACKED_VALUE[:8], "little")]))
@example(encode(["bytearray", 1 << 30]))
@example(b"\x91" * 100_000)
@example(b"\xdd\xff\xff\xff\xff")
def test_values(body: bytes) -> None:
    with frugally():
        unpack_value(len(body).to_bytes(8, "little") + body)


@pytest.mark.parametrize("dtype", ["O", ["list", ["tuple", "field", "O"]]])
def test_saved_bytes_are_never_taken_for_pointers(dtype: object) -> None:
    body = encode(["array", dtype, [1], bytes(8)])
    with pytest.raises(InvalidInputError, match="objects"):
        unpack_value(len(body).to_bytes(8, "little") + body)


@thoroughly
@given(strips)
@example(pack_table(replace(STRIPS, address=np.array([-100, BLOCK_BYTES - 8]))))  # from one part into the next
def test_strips_that_are_accepted_take_from_the_blocks_what_python_would(data: bytes) -> None:
    blocks = np.random.default_rng(0).integers(0, 256, 2 * BLOCK_BYTES, np.uint8)

    def addresses(start: int, size: int, axes: list[tuple[int, int]]) -> Iterator[range]:
        if not axes:
            yield range(max(start, 0), min(start + size, len(blocks)))
            return
        (count, stride), *inner = axes
        for step in range(max(-start // stride, 0), min(count, (len(blocks) - start) // stride + 1)):
            yield from addresses(start + step * stride, size, inner)

    with contextlib.suppress(ShardlineError):
        accepted = unpack_strips(data, 1)
        cutter = Cutter([(0, len(blocks))], accepted)
        rows = zip(*(column.tolist() for column in accepted.columns()[1:]), strict=True)
        runs = [run for start, size, *axes in rows for run in addresses(start, size, list(zip(*axes, strict=True)))]
        cut = memoryview(bytearray(cutter.size))
        cutter.cut([(BLOCK_BYTES, blocks[BLOCK_BYTES:].data), (0, blocks[:BLOCK_BYTES].data)], cut)
        assert cut.tobytes() == b"".join(blocks[run.start : run.stop].tobytes() for run in runs if run)


def test_strips_that_would_take_hours_to_cut_are_refused() -> None:
    def every_other_byte(rows: int) -> Cutter:
        strips = Strips(*np.full((3, rows), [[0], [-(1 << 30)], [1]]), *np.full((2, rows, 1), [[[1 << 40]], [[2]]]))
        return Cutter([(0, 32 * MIB)], unpack_strips(pack_table(strips), 1))

    every_other_byte(2)
    with pytest.raises(InvalidInputError, match="too large for one reply"):
        every_other_byte(3)


@thoroughly
@given(demands)
def test_one_host_that_wants_nonsense_does_not_spoil_the_sharing_of_others(data: bytes) -> None:
    restore, tables = example_of(api.RestoreId), [pack_table(WANTS), pack_table(WANTS), data]
    answer, sharers = owners.answer(
        [restore_api.Demand(restore, [n], n, f"host:{n}", runs, 0) for n, runs in enumerate(tables)]
    )
    assert answer.is_ready and (not sharers or sharers >= {0, 1})


def test_compression_bombs() -> None:
    squeezer = zlib.compressobj(1)
    bomb = b"".join([*(squeezer.compress(bytes(MIB)) for _ in range(1024)), squeezer.flush()])
    for rows in (1, 1 << 25):
        with frugally(), pytest.raises(InvalidInputError):
            unpack_table(DemandedRuns, encode([rows, [0, 0, 0], bomb]))
    with frugally(640 * MIB), pytest.raises(InvalidInputError, match="expands"):
        unpack_layout(bomb)


def with_server(talk: Callable[[int], Any]) -> None:
    async def done(*_: object) -> Done:
        return Done()

    async def run() -> None:
        with server.listen("127.0.0.1:0") as listener:
            background = TaskScope()
            background.spawn(server.serve(listener, "token", Done, done))
            try:
                await asyncio.to_thread(talk, listener.getsockname()[1])
            finally:
                await background.close()

    asyncio.run(run())


@thoroughly
@given(st.sampled_from([kind for kinds in REQUESTS.values() for kind in kinds]), st.data())
def test_frames_and_messages(kind: Any, choice: st.DataObject) -> None:
    body = encode(example_of(kind))
    claims = st.sampled_from([len(body) + 1, JOB_REQUEST_BYTES_MAX, 256 * MIB, (1 << 32) - 1])
    data = choice.draw(bytes_like(frame(body)) | bytes_like(body).map(frame) | claims.map(lambda n: frame(body, n)))

    def send(far: socket.socket) -> None:
        far.sendall(data)
        far.shutdown(socket.SHUT_WR)

    async def receive() -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as far,
        ):
            sending = asyncio.create_task(asyncio.to_thread(send, far))
            with contextlib.suppress(OSError), contextlib.closing(Connection(listener.accept()[0], PATIENCE)) as near:
                await near.receive(msgspec.msgpack.Decoder(kind))
            await asyncio.gather(sending, return_exceptions=True)

    with frugally():
        asyncio.run(receive())


def test_a_crawling_stranger_runs_out_of_time_but_a_client_may_stay(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(server, "_STRANGER_SECONDS", 3)

    def talk(port: int) -> None:
        with (
            authenticated(port, "token") as client,
            socket.create_connection(("127.0.0.1", port), PATIENCE) as straggler,
        ):
            straggler.recv(GREETING_BYTES, socket.MSG_WAITALL)
            with pytest.raises(ConnectionError):
                straggler.sendall(b"\x16\3\1\1\0")  # the header of a record
                for _ in range(50):  # too few for a whole record, and never silent for long
                    straggler.sendall(b"x")
                    threading.Event().wait(0.5)
            client.sendall(frame(encode(Done())))
            assert b"Done" in client.recv(100)

    with_server(talk)


def test_the_oldest_strangers_make_room(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(server, "_UNAUTHENTICATED_MAX", 4)
    monkeypatch.setattr(server, "_STRANGER_SECONDS", 2 * PATIENCE)

    def talk(port: int) -> None:
        with contextlib.ExitStack() as stack:
            client, strangers = stack.enter_context(authenticated(port, "token")), []
            for _ in range(10):
                strangers.append(stack.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE)))
                strangers[-1].recv(GREETING_BYTES)
            assert [stranger.recv(1) for stranger in strangers[:6]] == [b""] * 6
            strangers[6].setblocking(False)
            with pytest.raises(BlockingIOError):
                strangers[6].recv(1)
            call(port, "token", Done(), Done)
            client.sendall(frame(encode(Done())))
            assert b"Done" in client.recv(100)

    with_server(talk)


@contextlib.contextmanager
def under_attack(cluster: Cluster) -> Iterator[dict[str, int]]:
    """Yield a port for each role, while a job saves and restores. Afterwards, all must be well."""
    is_over = threading.Event()

    def train() -> None:
        for step in itertools.count(2):
            is_last = is_over.is_set()
            job.commit(step)
            cluster.assert_restores("honest", step)
            if is_last:
                return

    with cluster.launch("honest", 2, overwrite=True) as job:
        job.commit(1)
        servers = {role: server_of(cluster, role) for role in REQUESTS}
        before = {pid: peak_memory_bytes(pid) for pid, _ in servers.values()}
        training = in_background(train)
        try:
            yield {role: port for role, (_, port) in servers.items()}
        finally:
            is_over.set()
            training.result()
        assert not cluster.local.reap()
        assert cluster.agent("host-0") == servers["agent"][0]
        growth = {role: peak_memory_bytes(pid) - before[pid] for role, (pid, _) in servers.items()}
        assert max(growth.values()) < 128 * MIB, growth
    for log in (cluster.local.dir / "logs").iterdir():
        _, sign, rest = log.read_text().partition("Traceback")
        assert not sign, f"{log.name}: {rest[:3000]}"


def test_junk_huge_lengths_and_idle_connections(cluster: Cluster) -> None:
    files, token = 256, job_token(cluster.token)
    with under_attack(cluster) as ports, contextlib.ExitStack() as held:
        for port in ports.values():
            for _ in range(10):
                claimant = held.enter_context(authenticated(port, token))
                claimant.sendall(frame(b"", 32 * MIB))

        @settings(max_examples=150)
        @given(st.sampled_from(list(ports.values())), st.booleans(), st.binary(max_size=200))
        def send_junk(port: int, has_token: bool, junk: bytes) -> None:
            address = "127.0.0.1", port
            with authenticated(port, token) if has_token else socket.create_connection(address) as sock:
                sock.sendall(junk)
                everything_from(sock)

        send_junk()

    for name in ("node-0", "coordinator-0"):
        cluster.local.process(name).argv[:0] = ["sh", "-c", f'ulimit -n {files} && exec "$@"', "sh"]
        cluster.restart(name)
    cluster.until_nodes_are_up()
    with under_attack(cluster) as ports, contextlib.ExitStack() as held:
        assert resource.prlimit(cluster.local.process("node-0").pid, resource.RLIMIT_NOFILE)[1] == files
        for _, port in itertools.product(range(files + 20), ports.values()):
            held.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE)).recv(1)
        with cluster.launch("newcomer", 2, site="new") as job:
            job.commit(1)
        assert [each.tolerates for each in cluster.listing("newcomer")] == [2]
    assert not any("Cannot accept" in log.read_text() for log in (cluster.local.dir / "logs").iterdir())


def hostile_tell(run: str, layout: bytes) -> api.HostStatus:
    """Takes a save of one rank in a new run all the way to the brink of its commit."""
    attempt, size = Attempt(1, 0), int(sizes_of(LAYOUT.boxes).sum())
    host_trace = HostTrace("host", [0], 1.0, [Span("uploading", 0.0, 1.0)], True, size, "", b"")
    save = api.HostSave(attempt, [0], 5.0, 0, [()], b"digest", host_trace=host_trace)
    (gathering := SaveBarrier(attempt, 1, Membership(), 0, 0)).add(AlikeSaves.of([(0, save)]), 0)
    upload = api.UploadGrant(attempt, 1, gathering.plan_digest())
    save.report = api.UploadResult(upload, [Segment(1, size, 4, 2)], bytes(8 * len(BOXES)), "127.0.0.1:1")
    refusal, member = SaveOutcome(Attempt(2, 0), "failed", "why"), api.LaunchMember(1, 0, 1, False, 1)
    return api.HostStatus(api.LaunchId(run, "launch"), 0, [member], [save], [refusal], {0: None}, {b"digest": layout})


def test_hostile_requests_from_a_job(tmp_path: Path) -> None:
    with Cluster(tmp_path, warm=True) as cluster, under_attack(cluster) as ports:
        token, runs = job_token(cluster.token), (f"run-{number}" for number in itertools.count())
        with cluster.launch("victim", 1) as job:
            job.commit(1)
        save, reader = SaveId("victim", 1), api.LaunchId("victim", "reader")
        (placement,) = call(
            ports["coordinator"], token, restore_api.Locate(save, [(0, 1)]), restore_api.Placements
        ).placements
        (index,) = (index for index, node in placement.holders if node.endswith(f":{ports['node']}"))
        fragment, restore = Fragment(save, placement.segment, index), api.RestoreId(reader, 0, 1)
        joining = api.HostStatus(reader, 0, [api.LaunchMember(1, 0, 1, True, 1)], restores={0: None})
        host_trace = HostTrace("host", [0], 1.0, [Span("fetching", 0.0, 1.0)], True, 1, "node", bytes(56))
        partition, wanted = Partition(((0, 2 * BLOCK_BYTES),), 2), ((BLOCK_BYTES, 2 * BLOCK_BYTES),)
        blocks = GetBlocks(save, Segments([placement], [0]), partition, wanted, 1.0, pack_table(STRIPS))
        mirroring = example_of(BeginMirror), example_of(PutMirror)
        sound: dict[str, list[Message]] = {
            "node": [PutFragment(fragment), GetRecords(fragment, (0, 2)), Inspect(fragment)],
            "agent": [blocks, msgspec.structs.replace(blocks, save=SaveId("victim", 2)), IsWarm(save), *mirroring],
            "coordinator": [
                joining,
                api.Watch(reader, 0, 0, 0.0, True),
                restore_api.Demand(restore, [0], 1, "127.0.0.1:1", pack_table(WANTS), 0.0),
                restore_api.Progress(restore, {0: 1}),
                restore_api.AwaitWatermark(restore, 1, 0.0),
                restore_api.GetPages(save, [0, 1]),
                restore_api.GetManifestHeader(save),
                restore_api.GetPages(save, [1 << 32, 1 + (1 << 32)]),
                example_of(restore_api.GetOwners),
                restore_api.Locate(save, [(0, 1)]),
                api.PutTrace(api.OperationId(reader, "restore", 1, 0), host_trace),
                query_api.GetTrace("victim", "restore"),
                msgspec.structs.replace(example_of(AwaitRescue), run="victim"),
                *map(example_of, (api.GetUploadAssignment, query_api.Find, query_api.ListSteps, query_api.Describe)),
            ],
        }

        def send(role: str, body: bytes) -> None:
            with authenticated(ports[role], token) as sock:
                sock.sendall(frame(body) + frame(encode(Payload()), payload_size=1 << 63))
                if role == "coordinator":  # when it is busy, it drops the request of a client that has hung up
                    with contextlib.suppress(ConnectionError):
                        sock.recv(1)
                everything_from(sock)

        @settings(max_examples=600)
        @given(st.sampled_from([(role, each) for role in sound for each in sound[role]]), st.data())
        def ask(target: tuple[str, Message], choice: st.DataObject) -> None:
            send(target[0], choice.draw(bytes_like(encode(target[1]))))

        @settings(max_examples=200)
        @given(bytes_like(encode(hostile_tell("RUN-NAME", HOST_LAYOUT))) | layouts.map(_telling))
        def save_badly(body: bytes) -> None:
            send("coordinator", body.replace(encode("RUN-NAME"), encode(next(runs))))

        send("coordinator", encode(joining))
        ask()
        save_badly()
        send("coordinator", encode(hostile_tell("sound", HOST_LAYOUT)))
        eventually(lambda: "'sound' aborted step 1: Storage" in cluster.log("coordinator-0"))
        cluster.assert_restores("victim", 1)


def test_a_launch_that_claims_a_million_ranks_costs_the_leader_little_memory(cluster: Cluster) -> None:
    with under_attack(cluster) as ports:
        host_status = hostile_tell("vast", HOST_LAYOUT)
        host_status.members[0].world_size = WORLD_SIZE_MAX
        call(ports["coordinator"], job_token(cluster.token), host_status, api.HostStatusReply)
        time.sleep(host_status.saves[0].seconds_left + 2)


def _telling(layout: bytes) -> bytes:
    return encode(hostile_tell("RUN-NAME", layout))


def test_a_long_reason_is_cut_before_it_reaches_the_catalog(healthy: Cluster) -> None:
    host_status = hostile_tell("wordy", b"")
    host_status.refusals, host_status.saves[0].failure = (
        [],
        api.PartFailure(SaveOutcome(Attempt(1, 0), "failed", "é" * MIB)),
    )
    call(server_of(healthy, "coordinator")[1], job_token(healthy.token), host_status, api.HostStatusReply)
    note = healthy.folder("node-0") / "notes/run.wordy"
    eventually(lambda: note.exists() and "éé".encode() in note.read_bytes())
    assert note.stat().st_size < 2000


def test_a_long_refusal_of_an_open_save_is_cut_too(healthy: Cluster) -> None:
    """The leader keeps most refusals in memory, but one that aborts an open save is recorded."""
    tell, port = hostile_tell("curt", HOST_LAYOUT), server_of(healthy, "coordinator")[1]
    tell.refusals, tell.saves[0].report = [], None
    tell.saves[0].seconds_left = PATIENCE
    watch = api.Watch(tell.launch, 0, 0, 0.0, True)
    call(port, job_token(healthy.token), tell, api.HostStatusReply)
    eventually(lambda: (view := call(port, job_token(healthy.token), watch, api.Watched).view) and view.upload)
    tell.refusals = [SaveOutcome(Attempt(1, 0), "failed", "é" * MIB)]
    call(port, job_token(healthy.token), tell, api.HostStatusReply)
    note = healthy.folder("node-0") / "notes/run.curt"
    eventually(lambda: note.exists() and "éé".encode() in note.read_bytes())
    assert note.stat().st_size < 2000


@pytest.mark.parametrize("name", PATH_TRICKS)
def test_path_tricks(healthy: Cluster, name: str) -> None:
    for_nodes = [("node", example_of(kind)) for kind in (PutFragment, GetRecords, Inspect)]
    for role, request in [*for_nodes, ("coordinator", hostile_tell("example", b""))]:
        with authenticated(server_of(healthy, role)[1], healthy.token) as sock:
            sock.sendall(frame(encode(request).replace(encode("example"), encode(name))))
            reply = everything_from(sock)
        assert not reply or b"cannot name a run" in reply
