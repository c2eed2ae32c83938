"""An agent may stop without a store that was deleted, and must wait for one whose mount may return."""

import shutil

import pytest

from shardline.agent.save.store_place import StorePlace


@pytest.fixture
def place(tmp_path):
    (store := tmp_path / "mount" / "team" / "store").mkdir(parents=True)
    (store / "run").mkdir()
    return StorePlace.of(str(store))


@pytest.mark.parametrize("deleted", ["mount/team/store/run", "mount/team/store", "mount/team"])
def test_a_deleted_store_has_deserted_its_place(place, tmp_path, deleted):
    assert not place.is_deserted()
    shutil.rmtree(tmp_path / deleted)
    assert place.is_deserted()


def test_an_empty_mount_point_is_no_sign_of_a_deletion(place, tmp_path):
    (tmp_path / "mount").rename(tmp_path / "unmounted")
    (tmp_path / "mount").mkdir()
    assert not place.is_deserted()


def test_no_folder_beyond_the_store_s_mount_counts():
    assert [len(StorePlace.of(each).above) for each in ("/proc", "/proc/self")] == [0, 1]
