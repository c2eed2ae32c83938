"""An operator gives up lost steps of a folder, or works on one whose disk is full."""

import contextlib
import errno
import os
import shutil
from pathlib import Path

import pytest
from harness import tensor_of
from open_bugs import beside_a_control, demand

from integration.hosted.test_archive import steps_in
from integration.hosted.test_full_for_a_while import taking_no_proof
from integration.save.test_snapshots import snapshot
from shardline import Admin
from shardline.errors import RefusedError, StorageError
from shardline.objects.folder import _Unfinished


def lose(folder, step):
    shutil.rmtree(Path(folder.store, "run", "saves", str(Admin(folder.store).find("run", step).serial)))


@pytest.mark.parametrize("is_kept_early", [True, False])
def test_the_archive_keeps_the_only_copy_of_a_kept_step_that_is_given_up(folder, tmp_path, is_kept_early):
    admin, archive = Admin(folder.store), tmp_path / "archive"

    def train(step):
        with folder.launch("run", 1, hosts=1, archive=archive, keep_last=2) as job:
            if step > 10:
                job.restore_tensor(tensor_of(0))
            job.commit(step)

    train(10)
    if is_kept_early:
        admin.keep("run", 10)
    train(20)
    admin.keep("run", 10)
    lose(folder, 10)
    admin.remove("run", [10], lost=True)
    assert steps_in(archive) == [10, 20]
    train(30)
    assert steps_in(archive) == [10, 20, 30]
    Admin(archive).keep("run", 10, undo=True)
    Admin(archive).remove("run", [10, 20])
    train(40)
    assert steps_in(archive) == [30, 40]


@pytest.mark.parametrize("first", [[20, 30], [20]])
def test_a_run_goes_on_from_a_step_that_was_fetched_back(folder, tmp_path, first):
    admin, backup = Admin(folder.store), tmp_path / "backup"
    with folder.launch("run", 1, hosts=1) as job:
        for step in (10, 20, 30):
            job.commit(step)
    admin.copy("run", 20, to=backup)
    lose(folder, 20)
    lose(folder, 30)
    admin.remove("run", first, lost=True)
    Admin(backup).copy("run", to=folder.store)
    if 30 not in first:
        with pytest.raises(RefusedError, match="First `shardline rewind`"):
            admin.remove("run", [30], lost=True)
        admin.rewind("run", 20)
        admin.remove("run", [30], lost=True)
    folder.assert_restores("run", 20, named=True)
    assert admin.find("run").step == 20


@pytest.mark.parametrize("is_full", [False, True])
def test_flush_does_not_call_the_hosts_of_a_live_job_silent(folder, is_full):
    with folder.launch("run", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        with taking_no_proof(folder) if is_full else contextlib.nullcontext():
            assert [(each.state, each.held_step) for each in Admin(folder.store).status().runs] == [("running", 2)]
            with pytest.raises(StorageError, match=r"No space left.*answers") if is_full else contextlib.nullcontext():
                Admin(folder.store, timeout=3 if is_full else 30).flush("run")


def test_the_leader_does_not_speak_for_a_copy_of_its_store(folder, tmp_path):
    with folder.launch("run", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        copy = shutil.copytree(folder.store, tmp_path / "copy", ignore=shutil.ignore_patterns(".shardline-unfinished*"))
        assert [(each.state, each.held_step) for each in Admin(copy).status().runs] == [("silent", None)]


@beside_a_control("was_room_taken", False, True, reason="Only records beyond the newest three can make room.")
def test_rm_frees_a_full_folder(folder, tmp_path, monkeypatch, was_room_taken):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        job.commit(2)
    admin = Admin(store := tmp_path / "copy")
    for step in (1, 2):
        Admin(folder.store).copy("run", step, to=store)
    admin.keep("run", 2)

    def files():
        return sum(len(names) for _, _, names in os.walk(store))

    def open_within_quota(file, open_file=_Unfinished.open):
        if files() >= quota:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        open_file(file)

    monkeypatch.setattr(_Unfinished, "open", open_within_quota)
    if was_room_taken:  # another program takes every block that a verb frees
        quota = 0
        with pytest.raises(StorageError):
            admin.keep("run", 1)
    quota = files()
    with contextlib.suppress(StorageError):
        admin.remove("run", [1])
    demand(steps_in(store) == [2], "No step can be removed until somebody frees other room.")
