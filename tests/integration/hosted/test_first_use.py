"""What a new user meets: a script with nothing to start, the ways to write a folder, and the storage's errors."""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from harness import PATIENCE, tensor_of
from hosted import Hosted

from shardline import AuthenticationError, Checkpointer, InvalidInputError, LaunchError, StorageError, UnavailableError
from shardline.objects.mounts import mount_of

SCRIPT = """
import secrets, sys, numpy, shardline
state = {"w": numpy.zeros(9)}
with shardline.Checkpointer(sys.argv[1], "run", rank=0, world_size=1, launch=secrets.token_hex(4)) as ckpt:
    step = ckpt.restore(state) or 0
    print(step, state["w"].sum())
    state["w"] += 1
    ckpt.commit(step + 1, state)
"""


def run_script(store, *prefix, **options):
    done = subprocess.run([*prefix, sys.executable, "-c", SCRIPT, store], capture_output=True, text=True, **options)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout.strip()


def join(store, **options):
    return Checkpointer(store, "run", rank=0, world_size=1, launch=os.urandom(4).hex(), timeout=PATIENCE, **options)


def test_a_script_commits_in_silence_and_its_second_run_resumes(store):
    assert [run_script(store.store) for _ in range(2)] == ["0 0.0", "1 9.0"]


def test_one_folder_is_one_store_however_it_is_written(folder, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "link").symlink_to("store")
    spellings = ["store", Path("store"), "~/store", "link/", "./logs/../store//", Path("~/link")]
    with contextlib.ExitStack() as stack:
        for step, spelling in enumerate(spellings):
            with join(spelling) as ckpt:  # Only one store's launches let a process go on without a restore.
                ckpt.commit(step, {"w": np.ones(3)})
                if step == 0:  # A coordinator that no launch follows may stop between two of them.
                    stack.enter_context(join(spelling, read_only=True))
    assert folder.steps("run") == [3, 4, 5] and folder.entry("run").term == 1


def test_a_folder_that_was_deleted_stays_so_and_a_new_job_begins_afresh(folder):
    for _ in range(3):
        assert run_script(folder.store) == "0 0.0"
        shutil.rmtree(folder.store)
    time.sleep(3)
    assert not os.path.exists(folder.store)


@pytest.mark.parametrize("call", ["commit", "snapshot"])
def test_once_close_has_returned_the_job_has_ended_and_nothing_more_is_written(store, call):
    with store.launch("run", 3, keep_last=1) as job:
        for step in 1, 2:
            job.each(lambda ckpt: getattr(ckpt, call)(step, {"w": tensor_of(step)}))  # noqa: B023
    with store.frozen(store.agent("host-0"), store.agent("host-1")):
        closed = store.entry("run")
    assert [each.has_ended for each in closed.run.launches] == [True]
    time.sleep(0.5)
    assert store.entry("run").number == closed.number


def test_a_run_whose_folder_was_deleted_begins_afresh(folder):
    for _ in range(3):
        assert run_script(folder.store) == "0 0.0"
        shutil.rmtree(Path(folder.store, "run"))


def test_a_copy_of_a_running_run_gets_a_coordinator_of_its_own(folder):
    with folder.launch("run", 1) as job:
        job.commit(1)
        shutil.copytree(Path(folder.store, "run"), Path(folder.store, "fork"))
        assert folder.seat("fork") == folder.seat("run")
        folder.assert_restores("fork", 1)
        with folder.launch("fork", 1, overwrite=True) as fork:
            fork.commit(2)
    assert (folder.steps("run"), folder.steps("fork")) == ([1], [1, 2])


def test_somebody_elses_folder_is_refused_and_left_alone(folder):
    Path(folder.store).mkdir()
    Path(folder.store, "thesis.tex").touch()
    with pytest.raises(InvalidInputError, match=r"holds other files \(thesis.tex\)"):
        join(folder.store)
    assert os.listdir(folder.store) == ["thesis.tex"]


def test_a_file_in_the_place_of_the_folder_is_named(folder):
    Path(folder.store).touch()
    with pytest.raises(StorageError, match="A file is in the place of a folder"):
        join(folder.store)


def test_a_missing_bucket_is_named(bucket, tmp_path):
    with Hosted("s3://no-such-bucket/ckpt", tmp_path) as store, pytest.raises(StorageError, match="no-such-bucket"):
        join(store.store)


def test_an_agent_lends_its_key_to_no_worker_with_a_wrong_one(bucket, tmp_path, monkeypatch):
    with Hosted(bucket, tmp_path) as store, store.launch("run", 1) as job:
        job.commit(1)
        with monkeypatch.context() as wrong:
            wrong.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
            for read_only in False, True:
                with pytest.raises(AuthenticationError, match=bucket):
                    store.launch("run", 2, hosts=1, read_only=read_only)
        assert job.restore_tensor(tensor_of(1))[0] == 1


def test_an_address_that_this_host_lacks_is_named(folder, monkeypatch):
    monkeypatch.setenv("SHARDLINE_ADDRESS", "ib9")
    with pytest.raises(UnavailableError, match=r"SHARDLINE_ADDRESS is 'ib9'.* lo \(127.0.0.1\)"):
        join(folder.store)


def test_a_launch_whose_hosts_have_a_disk_each_says_so(folder):
    if not mount_of(os.path.dirname(folder.store)).is_local:
        pytest.skip("the temporary folder is not on a local disk")
    with pytest.raises(LaunchError, match=r"missing rank 1.*is on this host's own disk .* do not share it"):
        folder.join("run", 0, 2, "launch", "host-0", timeout=8)
