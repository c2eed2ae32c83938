"""A run's numbered records in a real folder and a real bucket. The simulator has the faults."""

import asyncio
import shutil
from pathlib import Path

import msgspec
import pytest

from shardline.catalog.run_log import RunLog
from shardline.errors import DataLossError, UnavailableError, VersionError
from shardline.objects.opening import make_store, open_objects
from shardline.runtime.tasks import run_on_new_loop


async def keep(log, steps):
    await make_store(log.objects)
    entry = await log.newest()
    for step in steps:
        is_made = False
        while not is_made:
            run = msgspec.structs.replace(entry.run, kept_steps=[*entry.run.kept_steps, step])
            is_made, entry = await log.append(entry, msgspec.structs.replace(entry, run=run))
        await log.compact()
    return entry


def test_racing_writers_make_each_change_once(place):
    async def race():
        logs = [RunLog(open_objects(place), "run") for _ in range(4)]
        await asyncio.gather(*(keep(log, range(first, 60, 4)) for first, log in enumerate(logs)))
        return await logs[0].newest(), await logs[0].objects.list("run/records")

    entry, listing = run_on_new_loop(race())
    assert sorted(entry.run.kept_steps) == list(range(60)) and entry.number == 60 and len(listing.sizes) <= 16


def test_a_writer_from_before_the_folder_was_deleted_leaves_the_new_run_alone(tmp_path):
    async def check():
        old = await keep(stale := RunLog(objects := open_objects(str(tmp_path)), "run"), range(20))
        shutil.rmtree(tmp_path / "run")
        new = await keep(RunLog(objects, "run"), [7])
        with pytest.raises(UnavailableError, match="was deleted"):
            await stale.append(old, old)
        assert await RunLog(objects, "run").newest() == new and len(list(Path(tmp_path, "run/records").iterdir())) == 2

    run_on_new_loop(check())


def test_a_record_that_follows_one_of_an_older_format_has_this_release_s(tmp_path):
    async def check():
        first = await keep(log := RunLog(open_objects(str(tmp_path)), "run"), [1])
        await log.append(first, msgspec.structs.replace(first, format=6))
        assert (await RunLog(log.objects, "run").newest()).format == first.format > 6

    run_on_new_loop(check())


def test_one_who_only_looks_writes_no_record_after_one_of_an_older_format(tmp_path):
    async def check():
        first = await keep(log := RunLog(open_objects(str(tmp_path)), "run"), [1])
        log.may_raise_format = False
        with pytest.raises(VersionError, match="earlier release"):
            await log.append(msgspec.structs.replace(first, format=first.format - 1), first)
        assert await log.newest() == first
        assert (await log.append(first, first))[0]

    run_on_new_loop(check())


def test_a_run_that_has_lost_its_origin_is_not_taken_for_empty(tmp_path):
    run_on_new_loop(keep(log := RunLog(open_objects(str(tmp_path)), "run"), range(3)))
    (tmp_path / "run/records/origin").unlink()
    with pytest.raises(DataLossError, match="origin is missing"):
        run_on_new_loop(log.newest())
