"""Stores and archives of record formats 6 to 8 open whole, and their runs go on.

tests/fixtures/make_stores.py, make_archives.py and make_negative_steps.py say what they hold.
"""

import subprocess
from pathlib import Path

import pytest
from harness import Cluster, tensor_of
from hosted import Hosted

from shardline import Admin
from shardline.objects.opening import open_objects
from shardline.runtime.tasks import run_on_new_loop

SHAPE = 6, 9


def extract(name, to):
    fixture = Path(__file__).parents[2] / "fixtures" / name
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", fixture, "--directory", to], check=True)
    return to


@pytest.fixture
def old(tmp_path):
    return extract("stores-6.tar.xz", tmp_path)


async def upload(folder, bucket):
    objects = open_objects(bucket)
    for path in filter(Path.is_file, folder.rglob("*")):
        assert await objects.create(str(path.relative_to(folder)), path.read_bytes())


def go_on(store, run, steps, commits=(6,), **options):
    """Restore every step, and commit some more."""
    assert store.steps(run) == steps
    with store.launch(run, 1, hosts=1, **options) as job:
        for asked, step in *zip(steps, steps, strict=True), (None, steps[-1]):
            found, restored = job.restore_tensor(saved := tensor_of(step, SHAPE), asked)
            assert found == step and (restored == saved).all()
        for step in commits:
            job.commit(step, tensor_of(step, SHAPE))
    return store.steps(run)


def assert_goes_on(store):
    with store:
        assert go_on(store, "run", [1, 4, 5]) == [1, 5, 6]
        assert go_on(store, "other", [2, 1]) == [2, 1, 6]


def test_on_servers(old):
    assert_goes_on(Cluster(old / "servers", nodes=3))


def test_in_a_folder(old):
    assert_goes_on(Hosted(old / "folder", old / "logs"))


def test_in_a_bucket(old, bucket):
    run_on_new_loop(upload(old / "bucket", bucket))
    assert_goes_on(Hosted(bucket, old / "logs"))


def test_an_archive_serves_as_the_store(old):
    with Hosted(old / "archive", old / "logs") as archive:
        assert go_on(archive, "run", [1, 2]) == [2, 6]


def test_an_archive_whose_latest_the_store_has_retired_goes_on_and_loses_nothing(old):
    with Hosted(old / "folder", old / "logs") as folder:
        go_on(folder, "run", [1, 4, 5], archive=old / "archive")
        assert [each.step for each in Admin(old / "archive").checkpoints("run")] == [1, 2, 6]


@pytest.mark.parametrize("kind", ["servers", "folder", "bucket"])
def test_a_store_of_format_7_goes_on_with_its_archive_and_its_marks(tmp_path, request, kind):
    place, archive = extract("stores-7.tar.xz", tmp_path) / kind, tmp_path / f"{kind}-archive"
    if kind == "bucket":
        run_on_new_loop(upload(place, place := request.getfixturevalue("bucket")))
    with Cluster(place, nodes=3) if kind == "servers" else Hosted(place, tmp_path / "logs") as store:
        assert go_on(store, "run", [1, 3, 4, 7, 8], [9, 10], archive=archive) == [1, 3, 4, 9, 10]
    with Hosted(archive, tmp_path / "archive-logs") as second:
        steps = second.steps("run")
        assert set(steps) - {9} == {1, 2, 3, 4, 5, 8, 10}  # whether it gets step 9 depends on the timing
        assert go_on(second, "run", steps, [11])[-1] == 11


def assert_opens_whole(store, run, steps, history):
    assert store.steps(run) == steps
    with store.launch(run, 1, hosts=1, read_only=True) as job:
        assert list(job.ranks[0].history().values()) == history
        for step in steps:
            found, restored = job.restore_tensor(saved := tensor_of(40 if step < 0 else step, SHAPE), step)
            assert found == abs(step) and (restored == saved).all()


@pytest.mark.parametrize("kind", ["servers", "folder", "bucket"])
def test_a_store_of_format_8_keeps_its_negative_steps_and_all_that_has_led_to_them(tmp_path, request, kind):
    place, archive = extract("stores-8.tar.xz", tmp_path) / kind, tmp_path / f"{kind}-archive"
    if kind == "bucket":
        run_on_new_loop(upload(place, place := request.getfixturevalue("bucket")))
    with Hosted(archive, tmp_path / "archive-logs") as second:
        assert_opens_whole(second, "on", [1, 2, 3, -4, 4, 5], [1, 2, 3, 4, 5])  # nothing there tells of the rewind
    with Cluster(place, nodes=3) if kind == "servers" else Hosted(place, tmp_path / "logs") as store:
        assert_opens_whole(store, "on", [1, 3, -4, 2, 4, 5], [1, 2, 4, 5])
        assert_opens_whole(store, "back", [1, 3, 2, 4, 5, -4], [1, 2, 3, -4])
        with store.launch("back", 1, hosts=1, archive=archive) as job:
            assert job.restore_tensor(tensor_of(40, SHAPE))[0] == 4
            job.commit(6, tensor_of(6, SHAPE))
            assert list(job.ranks[0].history().values()) == [1, 2, 3, -4, 6]
            assert job.ranks[0].steps_left_behind() == [4, 5]
        assert store.steps("back") == [1, 3, 2, 4, 5, -4, 6]
    assert sorted(each.step for each in Admin(archive).checkpoints("back")) == [-4, 1, 2, 3, 4, 5, 6]
