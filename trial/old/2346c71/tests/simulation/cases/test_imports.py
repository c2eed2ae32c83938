"""An import's segments are larger than what it holds in memory, so it must read again what a node has lost."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
import pytest

from shardline.admin.client import until_committed
from shardline.admin.transfer.importing import Importer, Incoming
from shardline.errors import InvalidInputError, RefusedError
from shardline.format.records import SaveId
from shardline.format.segments import decode
from shardline.limits import BLOCK_BYTES
from shardline.protocol.coordinator_api import ListSteps, Placements
from shardline.protocol.node_api import GetRecords, PutFragment
from shardline.protocol.operator_api import LocateAll
from shardline.rpc.client import Client, LeaderClient
from shardline.worker.state import Box
from simulation.cases.test_kept import call, ls, record
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.scenario import play

SHAPE = Shape(domains=6, spares=2, section_blocks=1)
"""A section is then one block, and a segment has up to five."""
CONTENTS = [np.random.default_rng(size).bytes(size) for size in (17 * BLOCK_BYTES + 5, 0, 3, 13 * BLOCK_BYTES - 8)]


def pieces(data: bytes) -> Iterator[bytes]:
    return (data[start : start + 50_001] for start in range(0, len(data), 50_001))


def begin_import(cluster: Cluster, progress: list[int], surplus: bytes = b"") -> asyncio.Task[None]:
    boxes = [
        Incoming(Box(f"w{number}", "uint8", (len(data),), (0,), (len(data),), 1), partial(pieces, data))
        for number, data in enumerate(CONTENTS)
    ]
    boxes[-1] = boxes[-1]._replace(read=lambda: [*pieces(CONTENTS[-1]), surplus])

    async def run() -> None:
        with contextlib.closing(Client(TOKEN)) as client:
            await Importer(boxes).run(LeaderClient(client, cluster.store, patience=30), "run", 1, progress.append)

    return cluster.new_process("import", "desk").spawn(run())


async def stored_segments(cluster: Cluster) -> list[bytes]:
    """Decode the data from each segment's last fragments, which include any that were sent late."""
    _, *placements = (await call(cluster, LocateAll(SaveId("run", 1)), Placements)).placements
    files = {path: file for drive in cluster.drives.values() for path, file in drive.root.durable_files()}
    found = []
    for segment in (each.segment for each in placements):
        name = f"{ROOT}/saves/run/1/{segment.id:016x}-{segment.size}-{segment.k}+{segment.m}"
        data = b""
        for block in segment.blocks:
            ((start, size),), out = segment.record_ranges([block]), bytearray(segment.plain_size([block]))
            indexes = range(segment.m, segment.width)
            records = {each: memoryview(bytearray(files[f"{name}.{each}"].data[start:][:size])) for each in indexes}
            assert decode(segment, [block], records, memoryview(out)).intact.all()
            data += out
        found.append(data)
    return found


def test_an_import_writes_segments_of_full_size() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await begin_import(cluster, [])
        segments = await stored_segments(cluster)
        assert list(map(len, segments)) == [5 * BLOCK_BYTES] * 6 and b"".join(segments) == b"".join(CONTENTS)

    play(script, SHAPE)


@pytest.mark.parametrize("lost", [1, 2, 3])
def test_an_import_reads_again_what_nodes_have_lost_in_mid_segment(lost: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        progress: list[int] = []
        puts, rebuild_reads = record(cluster, PutFragment), record(cluster, GetRecords)
        importing = begin_import(cluster, progress)
        await next_message(cluster, "PutFragment", 10)
        while len(progress) < 7:
            await asyncio.sleep(0.0005)
        for number in range(lost):
            cluster.kill(f"node{number}")
        await importing
        segments = [each.fragment.segment for each in puts if each.fragment.segment.size >= BLOCK_BYTES]
        if lost < 3:
            assert len(segments) > 6 * 6
        else:  # the three segments in flight are given up, and all six then go to the three nodes that are left
            assert len(set(segments)) >= 3 + 6 and len(segments) >= 3 * 6 + 6 * 3
        assert not rebuild_reads
        for number in range(lost):
            cluster.start(f"node{number}")
        await asyncio.sleep(30)
        assert b"".join(await stored_segments(cluster)) == b"".join(CONTENTS)
        assert sum(progress) == sum(map(len, CONTENTS))

    play(script, SHAPE)


def test_bytes_beyond_the_last_box_fail_the_import() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        with pytest.raises(InvalidInputError, match="more or fewer bytes of 'w3'"):
            await begin_import(cluster, [], surplus=b"x")
        assert await ls(cluster) == []

    play(script, SHAPE)


def test_a_flush_waits_for_an_import_that_is_still_uploading(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def upload_slowly(self: Importer, new_writer: Any, advance: Callable[[int], object]) -> Any:
            for _ in range(90):
                await asyncio.sleep(1)
                advance(1)
            return await upload(self, new_writer, advance)

        upload = Importer._upload
        monkeypatch.setattr(Importer, "_upload", upload_slowly)
        importing, leader = begin_import(cluster, []), LeaderClient(Client(TOKEN), cluster.store, patience=30)
        await asyncio.sleep(5)
        assert (await cluster.new_process("flush", "laptop").spawn(until_committed(leader, "run"))).step == 1
        await importing

    play(script, SHAPE)


@pytest.mark.parametrize("overwrite", [False, True])
def test_an_import_is_refused_if_its_step_is_committed_after_the_command_has_looked(overwrite: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        class OvertakenClient(LeaderClient):
            async def call(self, request: Any, *arguments: Any, **options: Any) -> Any:
                reply = await super().call(request, *arguments, **options)
                if isinstance(request, ListSteps):
                    await begin_import(cluster, [])
                return reply

        late = Importer([Incoming(Box("w", "uint8", (3,), (0,), (3,), 1), lambda: [b"new"])])
        leader = OvertakenClient(Client(TOKEN), cluster.store, patience=30)
        with pytest.raises(RefusedError, match="step 1"):
            await cluster.new_process("late", "laptop").spawn(late.run(leader, "run", 1, lambda _: None, overwrite))
        assert b"".join(await stored_segments(cluster)) == b"".join(CONTENTS)

    play(script, SHAPE)
