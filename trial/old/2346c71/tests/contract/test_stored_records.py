"""A year of commits at its true size, in a real etcd."""

import asyncio
import random
from collections.abc import Mapping
from pathlib import Path

import msgspec
from etcd_cluster import TOKEN, etcd_cluster

from shardline.catalog import Entry, EtcdCatalog
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.records import pieces
from shardline.format.records import Checkpoint, Launch, RecordCopy, Run
from shardline.format.segments import Segment
from shardline.limits import KIB

YEAR = 365 * 72


class CountingCatalog(EtcdCatalog):
    written = 0

    def transact(self, expect: Mapping[str, int | Entry], write: Mapping[str, bytes | None]) -> int | None:
        self.written += sum(len(each or b"") for each in write.values())
        return super().transact(expect, write)


def version(number: int, checkpoints: list[Checkpoint]) -> RecordCopy:
    """The first write of a commit, which has the run twice. Its launches shift all the checkpoints."""
    launches = [Launch(f"launch {each}", each, 2048, False) for each in range(number)]
    runs = (Run("main", launches=launches, checkpoints=each) for each in (checkpoints, checkpoints[:-1]))
    body, before = map(msgspec.msgpack.encode, runs)
    serials = tuple(each.serial for each in checkpoints)
    return RecordCopy("store", "run.main", number, body, 0, serials, serials, settled_body=before)


def test_a_year_of_commits_fits_and_one_more_writes_little(tmp_path: Path) -> None:
    draw = random.Random(0)
    checkpoints = [
        Checkpoint(
            n, 60 * n, 1, 2048, 5 << 40, (Segment(draw.getrandbits(63), 1 << 24, 8, 2),), 1.8e9 + 1200 * n, 1 << 20
        )
        for n in range(YEAR + 5)
    ]

    async def begin_term(catalog: EtcdCatalog) -> tuple[pieces.StoredRecords, list[RecordCopy]]:
        stored = pieces.StoredRecords(Leadership(catalog, catalog.transact({}, {"leader": b"us"}) or 0, "us"))
        stored.bytes_max = pieces.RECORD_BYTES_MAX
        return stored, await stored.load()

    async def script(catalog: CountingCatalog) -> None:
        stored, _ = await begin_term(catalog)
        await stored.write(last := version(0, checkpoints[:YEAR]))
        assert len(msgspec.msgpack.encode(last)) < pieces.RECORD_BYTES_MAX / 2
        for number in range(1, 6):
            stored, found = await begin_term(catalog)
            assert found == [last]
            catalog.written = 0
            await stored.write(last := version(number, checkpoints[: YEAR + number]))
            assert catalog.written < 512 * KIB
        assert sum(len(each.value) for each in catalog.scan("").values()) < len(msgspec.msgpack.encode(last))

    with etcd_cluster(tmp_path, 1) as cluster:
        asyncio.run(script(CountingCatalog([cluster.urls["etcd-0"]], TOKEN)))
