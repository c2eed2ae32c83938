"""What a folder, a bucket and the simulator's bucket must all do (objects/interface.py)."""

import asyncio
import mmap
import random

import pytest
from simulation.objects import FakeBucket

from shardline.errors import InvalidInputError, NotFoundError
from shardline.objects import spares
from shardline.objects.interface import Listing
from shardline.objects.opening import find_store, make_store, open_objects


@pytest.fixture(params=["folder", "bucket", "fake"])
def check(request, tmp_path):
    """Runs a coroutine function on an empty place."""
    if request.param == "fake":
        objects = FakeBucket(random.Random(0)).client()
    else:
        objects = open_objects(
            str(tmp_path / "a/b") if request.param == "folder" else request.getfixturevalue("bucket")
        )

    async def run(test):
        await objects.make()
        await test(objects)

    return lambda test: asyncio.run(run(test))


async def put(objects, name, data, piece=5 << 20):
    async def fill(number, buffer):
        buffer[:] = data[number * piece :][:piece]

    await objects.put(name, [min(piece, len(data) - start) for start in range(0, len(data), piece)], fill)


def test_one_of_many_rivals_creates_an_object_and_can_repeat_that(check):
    async def test(objects):
        assert await objects.get("run/records/1") is None
        offers = [f"rival {number}".encode() for number in range(12)]
        won = await asyncio.gather(*(objects.create("run/records/1", offer) for offer in offers))
        assert sum(won) == 1
        assert await objects.get("run/records/1") == offers[won.index(True)]
        assert [await objects.create("run/records/1", offer) for offer in offers] == won
        assert list((await objects.list("run/records")).sizes) == ["1"]

    check(test)


def test_ranges_of_a_large_object_are_read_and_those_beyond_its_end_are_missed(check):
    data, buffer = random.Random(1).randbytes(3_000_001), memoryview(mmap.mmap(-1, 4 << 20))

    async def test(objects):
        await put(objects, "run/saves/1/a", data)
        for ranges in [(0, len(data))], [(1, 2), (4095, 70_000), (2_999_999, 2)], [(3_000_000, 1)]:
            parts = await objects.read("run/saves/1/a", ranges, buffer)
            assert [bytes(part) for part in parts] == [data[offset:][:size] for offset, size in ranges]
        for ranges in [(3_000_000, 2)], [(0, 1), (3_000_001, 1)], [(3_500_000, 1)]:
            assert await objects.read("run/saves/1/a", ranges, buffer) is None
        assert await objects.read("run/saves/1/b", [(0, 1)], buffer) is None

    check(test)


def test_pieces_are_joined_in_order(check):
    data = random.Random(2).randbytes((20 << 20) + 7)

    async def test(objects):
        await put(objects, "run/a", data)
        assert await objects.get("run/a") == data

    check(test)


def test_with_memory_for_one_piece_puts_take_turns_even_after_one_has_failed(check, monkeypatch):
    monkeypatch.setattr(spares, "spare_bytes", lambda: 0)
    data = random.Random(3).randbytes((12 << 20) + 7)

    async def fail(number, buffer):
        raise KeyError

    async def test(objects):
        puts = [put(objects, f"run/{size}", data[:size]) for size in (2 << 20, 10 << 20, len(data))]
        failure, *ends = await asyncio.gather(objects.put("run/a", [5 << 20] * 2, fail), *puts, return_exceptions=True)
        assert isinstance(failure, KeyError) and ends == [None] * 3
        assert await objects.get(f"run/{len(data)}") == data

    check(test)


def test_a_put_that_breaks_off_leaves_nothing(check):
    async def fill(number, buffer):
        if number == 2:
            raise KeyError

    async def test(objects):
        with pytest.raises(KeyError):
            await objects.put("run/a", [5 << 20] * 3, fill)
        assert await objects.get("run/a") is None
        assert await objects.list("run") == Listing({}, [])

    check(test)


@pytest.mark.parametrize("run", ["run", "é 100% a+b=c?#[x]{y}*~:%2F"])
def test_listing_and_deleting_go_by_whole_parts_of_names(check, run):
    async def test(objects):
        for name in "1/a", "1/b", "1/c/d", "10/a", "x":
            assert await objects.create(f"{run}/{name}", name.encode())
        assert await objects.list() == Listing({}, [run])
        assert await objects.list(run) == Listing({"x": 1}, ["1", "10"])
        assert await objects.list(f"{run}/1") == Listing({"a": 3, "b": 3}, ["c"])
        assert await objects.list(f"{run}/2") == Listing({}, [])
        await objects.delete([f"{run}/1/absent", f"{run}/1/a", f"{run}/absent/a"])
        assert await objects.list(f"{run}/1") == Listing({"b": 3}, ["c"])
        for _ in range(2):
            await objects.delete_folder(f"{run}/1")
            assert await objects.list(run) == Listing({"x": 1}, ["10"])
        assert await objects.get(f"{run}/10/a") == b"10/a"

    check(test)


def test_deleting_what_was_listed_spares_what_has_come_since(check):
    async def test(objects):
        for name in "old", "new":
            assert await objects.create(f"run/1/{name}", b"x")
        await objects.delete_listed("run/1", ["old", "absent"])
        assert await objects.list("run/1") == Listing({"new": 1}, [])
        await objects.delete_listed("run/1", ["new"])
        assert await objects.list("run") == Listing({}, [])

    check(test)


def test_hosts_that_make_a_store_at_once_agree_on_its_id(check):
    async def test(objects):
        with pytest.raises(NotFoundError, match="is not a Shardline store"):
            await find_store(objects)
        ids = await asyncio.gather(*(make_store(objects) for _ in range(6)))
        assert set(ids) == {await find_store(objects)}
        assert list((await objects.list()).sizes) == [".shardline"]

    check(test)


def test_a_place_with_other_files_is_refused_and_left_alone(check):
    async def test(objects):
        await objects.create("thesis/draft.tex", b"mine")
        with pytest.raises(InvalidInputError, match=r"holds other files \(thesis\)"):
            await make_store(objects)
        assert await objects.list() == Listing({}, ["thesis"])

    check(test)
