"""What every tier must do (tiers/interface.py). Another kind joins by adding itself to `KINDS`."""

import asyncio
import contextlib
import random
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from unittest import mock

import numpy as np
import pytest
from msgspec.msgpack import encode
from support.keepers import KeeperWithoutRecords

from shardline.coordinator.nodes import keeper
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.voters.fence import Voters
from shardline.errors import DataLossError
from shardline.format.records import SaveId
from shardline.format.segments import spans_of
from shardline.format.store import TERM_SHIFT, RecordCopy, Store, Term
from shardline.limits import BLOCK_BYTES
from shardline.node.server import Node
from shardline.objects import layout
from shardline.objects.opening import make_store, open_objects
from shardline.rpc.client import Client
from shardline.rpc.server import listen
from shardline.runtime.tasks import TaskScope
from shardline.tiers.interface import Keeper, Tier
from shardline.tiers.nodes.tier import NodeTier
from shardline.tiers.objects.tier import ObjectTier
from shardline.tiers.stats import NodeStats

SAVE = SaveId("run", 1)
PARTS = [random.Random(size).randbytes(size) for size in (1, BLOCK_BYTES, 3 * BLOCK_BYTES + 5)]


class Place(NamedTuple):
    tier: Tier
    keeper: Keeper
    has: Callable[[SaveId], bool]
    lose: Callable[[SaveId], None]
    rot: Callable[[SaveId], None]

    async def put(self, save):
        return await self.tier.writer(save, self.keeper.targets).write_all(map(spans_of, PARTS), 0, 2)

    async def get(self, save, placement, blocks=None):
        blocks, out = blocks or placement.segment.blocks, bytearray(4 * BLOCK_BYTES)
        checksums = await self.tier.reader.read(save, placement, blocks, memoryview(out))
        return out[: placement.segment.plain_size(blocks)], checksums


@contextlib.asynccontextmanager
async def nodes(folder):
    def folders(save):
        return list(folder.glob(f"*/saves/{save.run}/{save.serial}"))

    def lose(save):
        for each in folders(save):
            shutil.rmtree(each)

    def rot(save):
        for path in (path for each in folders(save) for path in each.iterdir()):
            path.write_bytes((np.frombuffer(path.read_bytes(), np.uint8) + 1).tobytes())

    background, client, store = TaskScope(), Client("token"), Store(voters=list("abc"))
    registry = NodeRegistry(client, background)
    voters = Voters(client, registry, background, mock.AsyncMock(), mock.Mock(is_cut_off=False))
    try:
        for name in store.voters:
            listener = listen("127.0.0.1:0")
            store.nodes[name] = address = f"127.0.0.1:{listener.getsockname()[1]}"
            background.spawn(Node(name, folder / name, "token").run(listener, address, f"shardline://{address}"))
        registry.term = Term(1, 1)
        voters.inherit({}, store, "id")
        await voters.make_durable(RecordCopy("id", "store", 1 << TERM_SHIFT, encode(store), term_id=1))
        own = keeper.NodeKeeper(client, mock.Mock(), registry, voters.replicas, 3)
        with mock.patch.object(keeper, "_CONFIRM_SECONDS", -1):
            yield Place(NodeTier(client), own, lambda save: bool(folders(save)), lose, rot)
    finally:
        await background.close()
        client.close()


@contextlib.asynccontextmanager
async def objects_at(address):
    objects, background = open_objects(address), TaskScope()
    await make_store(objects)

    def apart(job):
        with ThreadPoolExecutor() as pool:
            return pool.submit(asyncio.run, job).result()

    async def names(save):
        folder = layout.save(save.run, save.serial)
        return [f"{folder}/{name}" for name in (await objects.list(folder)).sizes]

    async def rot(save):
        for name in await names(save):
            data = await objects.get(name)
            await objects.delete([name])
            await objects.create(name, bytes([data[0] ^ 1]) + data[1:])

    try:
        yield Place(
            ObjectTier(objects),
            KeeperWithoutRecords(objects, background),
            lambda save: bool(apart(names(save))),
            lambda save: apart(objects.delete_folder(layout.save(save.run, save.serial))),
            lambda save: apart(rot(save)),
        )
    finally:
        await background.close()


KINDS = {
    "nodes": lambda fixture: nodes(fixture("tmp_path")),
    "folder": lambda fixture: objects_at(str(fixture("tmp_path"))),
    "bucket": lambda fixture: objects_at(fixture("bucket")),
}


@pytest.fixture(params=KINDS)
def run(request):
    opening = KINDS[request.param](request.getfixturevalue)

    async def main(script):
        async with asyncio.timeout(60), opening as place:
            await script(place)

    return lambda script: asyncio.run(main(script))


def test_what_is_put_is_confirmed_and_comes_back_whole_or_by_blocks(run):
    async def script(place):
        assert not place.keeper.why_saves_are_refused()
        written = await place.put(SAVE) + await place.keeper.writer(SAVE).write_all([spans_of(PARTS[2])], 0, 1)
        await place.keeper.confirm(SAVE, segments := [each.segment for each in written])
        assert place.keeper.is_readable(SAVE)
        placements = await place.keeper.locate(SAVE, segments)
        for part, each, placement in zip([*PARTS, PARTS[2]], written, placements, strict=True):
            data, checksums = await place.get(SAVE, placement)
            assert data == part and np.array_equal(checksums, each.checksums)
        (placement,) = await place.keeper.locate(SAVE, segments, [2])
        with place.tier.reader.counting(SAVE, stats := NodeStats()):
            data, _ = await place.get(SAVE, placement, (0, 3))
        assert data == PARTS[2][:BLOCK_BYTES] + PARTS[2][-5:] and stats.total_bytes > BLOCK_BYTES

    run(script)


@pytest.mark.parametrize("fate", ["lose", "rot"])
def test_bytes_that_are_gone_or_changed_are_an_error(run, fate):
    async def script(place):
        await place.keeper.confirm(SAVE, segments := [each.segment for each in await place.put(SAVE)])
        placements = await place.keeper.locate(SAVE, segments)
        getattr(place, fate)(SAVE)
        for placement in placements:
            with pytest.raises(DataLossError):
                await place.get(SAVE, placement)

    run(script)


def test_a_save_that_is_lost_before_its_commit_is_not_confirmed(run):
    async def script(place):
        segments = [each.segment for each in await place.put(SAVE)]
        place.lose(SAVE)
        with pytest.raises(DataLossError):
            await place.keeper.confirm(SAVE, segments)

    run(script)


def test_only_what_a_record_declares_dead_is_deleted(run):
    async def script(place):
        others = [SaveId("run", 2), SaveId("run", 3), SaveId("other", 1)]  # live, not issued, and of no known run
        for save in (SAVE, *others):
            await place.put(save)
        await place.keeper.delete_dead([RecordCopy("id", "run.run", 1, b"", next_serial=3, live_serials=(2,))])
        while place.has(SAVE):
            await asyncio.sleep(0.01)
        assert place.keeper.is_dead(SAVE) and not any(map(place.keeper.is_dead, others))
        assert all(map(place.has, others))

    run(script)
